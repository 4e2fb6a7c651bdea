package devcluster

import (
	"errors"
	"fmt"
	"sync"
	"time"
)

// maxRoundTrip stays below the transport's connect timeout.
const maxRoundTrip = 2 * time.Second

// Fault is one change to a running cluster.
type Fault struct {
	// Action is kill, start, pause, slow or resume, which take Nodes, or cut, heal or rtt, which take two
	// Sites. heal without Sites restores every link. The actions wipe, copy and restore take Nodes and
	// have no command; see WipeNode, CopyData and RestoreData.
	Action string   `json:"action"`
	Nodes  []string `json:"nodes,omitempty"`
	Sites  []string `json:"sites,omitempty"`
	// OneWay limits a cut to the direction from the first site to the second.
	OneWay    bool          `json:"one_way,omitempty"`
	RoundTrip time.Duration `json:"round_trip_ns,omitempty"`
	// StopDuration and RunDuration are the two phases of slow.
	StopDuration time.Duration `json:"stop_ns,omitempty"`
	RunDuration  time.Duration `json:"run_ns,omitempty"`
	// Path is the absolute destination of copy, or the source of restore.
	Path string `json:"path,omitempty"`
}

// ApplyFault returns once the fault is in force. An unknown name is an error that changes nothing.
func (cluster *Cluster) ApplyFault(fault Fault) error {
	switch fault.Action {
	case "kill":
		return cluster.applyToNodes(fault.Nodes, cluster.KillNode)
	case "start":
		return cluster.applyToNodes(fault.Nodes, cluster.StartNode)
	case "pause":
		return cluster.applyToNodes(fault.Nodes, cluster.PauseNode)
	case "slow":
		return cluster.applyToNodes(fault.Nodes, func(name string) error { return cluster.SlowNode(name, fault.StopDuration, fault.RunDuration) })
	case "resume":
		return cluster.applyToNodes(fault.Nodes, cluster.ResumeNode)
	case "wipe":
		return cluster.applyToNodes(fault.Nodes, cluster.WipeNode)
	case "copy":
		return cluster.applyToNodes(fault.Nodes, func(name string) error { return cluster.CopyData(name, fault.Path) })
	case "restore":
		return cluster.applyToNodes(fault.Nodes, func(name string) error { return cluster.RestoreData(name, fault.Path) })
	case "cut", "heal", "rtt":
		return cluster.applyLinkFault(fault)
	}
	return fmt.Errorf("action=%q must be kill, start, pause, slow, resume, wipe, copy, restore, cut, heal or rtt", fault.Action)
}

// applyToNodes acts on all nodes at once, so that killing several is one failure and not a sequence.
func (cluster *Cluster) applyToNodes(names []string, operation func(name string) error) error {
	for _, name := range names {
		if _, err := cluster.findNode(name); err != nil {
			return err
		}
	}
	errs := make([]error, len(names))
	var group sync.WaitGroup
	for index, name := range names {
		group.Go(func() { errs[index] = operation(name) })
	}
	group.Wait()
	return errors.Join(errs...)
}

func (cluster *Cluster) applyLinkFault(fault Fault) error {
	switch {
	case fault.Action == "heal" && len(fault.Sites) == 0:
		cluster.HealAllLinks()
		return nil
	case len(fault.Sites) != 2:
		return fmt.Errorf("action=%s needs 2 sites, but sites=%q", fault.Action, fault.Sites)
	case fault.Action == "cut":
		return cluster.CutLink(fault.Sites[0], fault.Sites[1], fault.OneWay)
	case fault.Action == "heal":
		return cluster.HealLink(fault.Sites[0], fault.Sites[1])
	}
	return cluster.SetRoundTrip(fault.Sites[0], fault.Sites[1], fault.RoundTrip)
}

// CutLink silently blocks traffic from siteA to siteB, and back unless oneWay is set. Naming one site
// twice cuts its nodes off from each other.
func (cluster *Cluster) CutLink(siteA, siteB string, oneWay bool) error {
	return cluster.changeLink(siteA, siteB, func(indexA, indexB int) {
		cluster.links.SetCut(indexA, indexB, true)
		if !oneWay {
			cluster.links.SetCut(indexB, indexA, true)
		}
	})
}

// HealLink restores both directions between two sites.
func (cluster *Cluster) HealLink(siteA, siteB string) error {
	return cluster.changeLink(siteA, siteB, func(indexA, indexB int) {
		cluster.links.SetCut(indexA, indexB, false)
		cluster.links.SetCut(indexB, indexA, false)
	})
}

// HealAllLinks restores every link.
func (cluster *Cluster) HealAllLinks() { cluster.links.HealAll() }

// SetRoundTrip changes the emulated round trip between two sites.
func (cluster *Cluster) SetRoundTrip(siteA, siteB string, roundTrip time.Duration) error {
	if err := validateRoundTrip(roundTrip); err != nil {
		return err
	}
	return cluster.changeLink(siteA, siteB, func(indexA, indexB int) { cluster.links.SetRoundTrip(indexA, indexB, roundTrip) })
}

func validateRoundTrip(roundTrip time.Duration) error {
	if roundTrip < 0 || roundTrip > maxRoundTrip {
		return fmt.Errorf("rtt=%s must be from 0 to %s", roundTrip, maxRoundTrip)
	}
	return nil
}

func (cluster *Cluster) changeLink(siteA, siteB string, change func(indexA, indexB int)) error {
	var indexes [2]int
	for position, name := range []string{siteA, siteB} {
		var found bool
		if indexes[position], found = cluster.GetLayout().FindSite(name); !found {
			var names []string
			for _, site := range cluster.GetLayout().Sites {
				names = append(names, site.Name)
			}
			return fmt.Errorf("site=%q is not in the cluster, which has sites=%v", name, names)
		}
	}
	change(indexes[0], indexes[1])
	return nil
}
