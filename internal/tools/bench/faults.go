package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

func (run *Run) listOwnFaults() []workload.Fault {
	if run.HasExternalFaults {
		return nil
	}
	return run.Workload.ListFaults()
}

func (run *Run) checkFaults() error {
	for _, fault := range run.listOwnFaults() {
		if run.Cluster.Directory == "" || run.Part != workload.Whole {
			return errors.New("the workload has faults, which need a dev cluster and a run in one part; inject them with another tool and pass --external-faults")
		}
		if fault.Site != nil {
			if site := run.Cluster.Cluster.Sites[*fault.Site]; slices.Max(fault.Nodes) >= len(site.Nodes) {
				return fmt.Errorf("a fault has nodes=%v, but site=%s has %d nodes", fault.Nodes, site.Name, len(site.Nodes))
			}
		}
	}
	return nil
}

// injector applies faults, which may overlap: a link or node recovers when its last fault ends.
type injector struct {
	layout    *topology.Cluster
	sendFault func(devcluster.Fault) error

	mutex                   sync.Mutex
	cutCounts               map[[2]int]int
	pauseCounts, killCounts map[string]int
	// slowFaults holds the slow faults in force at each node. The latest one applies.
	slowFaults map[string][]*workload.Fault
}

func newInjector(layout *topology.Cluster, sendFault func(devcluster.Fault) error) *injector {
	return &injector{
		layout: layout, sendFault: sendFault, cutCounts: map[[2]int]int{},
		pauseCounts: map[string]int{}, killCounts: map[string]int{}, slowFaults: map[string][]*workload.Fault{},
	}
}

// injectFaults runs the fault schedule. If ctx ends, it undoes the faults in force.
func (run *Run) injectFaults(ctx context.Context, faults []workload.Fault) error {
	injector := newInjector(run.Cluster.Cluster, func(fault devcluster.Fault) error {
		return devcluster.SendFault(context.WithoutCancel(ctx), run.Cluster.Directory, fault)
	})
	errs := make([]error, len(faults))
	var group sync.WaitGroup
	for index := range faults {
		group.Go(func() {
			if err := run.injectFault(ctx, injector, &faults[index]); err != nil {
				errs[index] = fmt.Errorf("%s: %w", describeFault(injector.layout, &faults[index]), err)
			}
		})
	}
	group.Wait()
	return errors.Join(errs...)
}

func (run *Run) injectFault(ctx context.Context, injector *injector, fault *workload.Fault) (err error) {
	names := listNodeNames(injector.layout, fault)
	var copyDirectory string
	if fault.Action == workload.ActionRollback {
		if !run.sleepUntil(ctx, max(fault.Start-fault.Age, 0).GetDuration()) {
			return nil
		}
		if copyDirectory, err = os.MkdirTemp(run.Cluster.Directory, "rollback-"); err != nil {
			return err
		}
		defer os.RemoveAll(copyDirectory)
		if err := injector.transferData("copy", names, copyDirectory); err != nil {
			return err
		}
	}
	if !run.sleepUntil(ctx, fault.Start.GetDuration()) {
		return nil
	}
	description := describeFault(injector.layout, fault)
	run.Observer.ReportEvent(fmt.Sprintf("fault: %s for %.3g s", description, fault.Duration))
	err = injector.changeFault(fault, 1)
	switch {
	case err != nil:
	case fault.Action == workload.ActionWipe:
		err = injector.sendFault(devcluster.Fault{Action: "wipe", Nodes: names})
	case fault.Action == workload.ActionRollback:
		err = injector.transferData("restore", names, copyDirectory)
	}
	run.sleepUntil(ctx, (fault.Start + fault.Duration).GetDuration())
	run.Observer.ReportEvent("fault ends: " + description)
	return errors.Join(err, injector.changeFault(fault, -1))
}

func (injector *injector) transferData(action string, names []string, directory string) error {
	directory, err := filepath.Abs(directory)
	for _, name := range names {
		err = errors.Join(err, injector.sendFault(devcluster.Fault{Action: action, Nodes: []string{name}, Path: filepath.Join(directory, name)}))
	}
	return err
}

// changeFault starts a fault if delta is 1, and ends it if delta is -1.
func (injector *injector) changeFault(fault *workload.Fault, delta int) (err error) {
	injector.mutex.Lock()
	defer injector.mutex.Unlock()
	if fault.Action == workload.ActionSlow {
		return injector.changeSlowFault(fault, delta)
	}
	for _, link := range fault.ListCutLinks() {
		injector.cutCounts[link] += delta
		err = errors.Join(err, injector.updateLink(link))
	}
	counts, action := injector.killCounts, map[int]string{1: "kill", -1: "start"}[delta]
	if fault.Action == workload.ActionPause {
		counts, action = injector.pauseCounts, map[int]string{1: "pause", -1: "resume"}[delta]
	}
	var changed, repaused []string
	for _, name := range listNodeNames(injector.layout, fault) {
		counts[name] += delta
		isFirstOrLast := counts[name] == max(delta, 0)
		if isDown := action == "pause" && injector.killCounts[name] > 0; isFirstOrLast && !isDown {
			changed = append(changed, name)
			if action == "start" && injector.pauseCounts[name] > 0 {
				repaused = append(repaused, name)
			}
		}
	}
	err = errors.Join(err, injector.sendNodeFault(action, changed), injector.sendNodeFault("pause", repaused))
	if action == "resume" {
		err = errors.Join(err, injector.sendSlowFaults(changed))
	}
	return err
}

func (injector *injector) changeSlowFault(fault *workload.Fault, delta int) error {
	names := listNodeNames(injector.layout, fault)
	var resumed []string
	for _, name := range names {
		faults := slices.DeleteFunc(injector.slowFaults[name], func(other *workload.Fault) bool { return other == fault })
		if delta > 0 {
			faults = append(faults, fault)
		}
		if injector.slowFaults[name] = faults; len(faults) == 0 && injector.pauseCounts[name] == 0 {
			resumed = append(resumed, name)
		}
	}
	return errors.Join(injector.sendNodeFault("resume", resumed), injector.sendSlowFaults(names))
}

// sendSlowFaults applies the latest slow fault of each node that has one.
func (injector *injector) sendSlowFaults(names []string) (err error) {
	for _, name := range names {
		if faults := injector.slowFaults[name]; len(faults) > 0 {
			latest := faults[len(faults)-1]
			err = errors.Join(err, injector.sendFault(devcluster.Fault{
				Action: "slow", Nodes: []string{name},
				StopDuration: workload.Seconds(latest.StopMillis / 1000).GetDuration(), RunDuration: workload.Seconds(latest.RunMillis / 1000).GetDuration(),
			}))
		}
	}
	return err
}

func (injector *injector) sendNodeFault(action string, names []string) error {
	if len(names) == 0 {
		return nil
	}
	return injector.sendFault(devcluster.Fault{Action: action, Nodes: names})
}

func (injector *injector) updateLink(link [2]int) error {
	sites := []string{injector.layout.Sites[link[0]].Name, injector.layout.Sites[link[1]].Name}
	if injector.cutCounts[link] > 0 {
		return injector.sendFault(devcluster.Fault{Action: "cut", Sites: sites, OneWay: true})
	}
	// heal restores both directions, so a cut of the other one is repeated.
	err := injector.sendFault(devcluster.Fault{Action: "heal", Sites: sites})
	if reverse := [2]int{link[1], link[0]}; injector.cutCounts[reverse] > 0 {
		err = errors.Join(err, injector.updateLink(reverse))
	}
	return err
}

func listNodeNames(layout *topology.Cluster, fault *workload.Fault) (names []string) {
	for _, index := range fault.Nodes {
		names = append(names, layout.Sites[*fault.Site].Nodes[index].Name)
	}
	return names
}

func describeFault(layout *topology.Cluster, fault *workload.Fault) string {
	joinSites := func(indexes []int, separator string) string {
		var names []string
		for _, index := range indexes {
			names = append(names, layout.Sites[index].Name)
		}
		return strings.Join(names, separator)
	}
	switch {
	case fault.OneWay:
		return "cut " + joinSites(fault.Sites, " -> ")
	case fault.Action == workload.ActionCut:
		return "cut " + joinSites(fault.Sites, " <-> ")
	case fault.Action == workload.ActionPartition:
		var groups []string
		for _, group := range fault.Groups {
			groups = append(groups, joinSites(group, " "))
		}
		return "partition " + strings.Join(groups, " | ")
	}
	return string(fault.Action) + " " + strings.Join(listNodeNames(layout, fault), " ")
}
