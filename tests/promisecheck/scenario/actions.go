package scenario

import (
	"fmt"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/tests/promisecheck/cluster"
	"github.com/escrowd/escrowd/tests/promisecheck/record"
	"github.com/escrowd/escrowd/tests/promisecheck/traffic"
)

type nodeState int

const (
	stopped nodeState = iota
	running
	paused
)

func (run *run) getNode(name string) cluster.Node {
	nodes := run.cluster.ListNodes()
	index := slices.IndexFunc(nodes, func(node cluster.Node) bool { return node.Name == name })
	if index < 0 {
		run.requireSuccess(fmt.Errorf("unknown node=%s", name))
	}
	return nodes[index]
}

func (run *run) listNodes(state nodeState) []string {
	return run.filterNodes(func(node cluster.Node) bool { return run.nodeStates[node.Name] == state })
}

func (run *run) filterNodes(matches func(cluster.Node) bool) []string {
	var names []string
	for _, node := range run.cluster.ListNodes() {
		if matches(node) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (run *run) listEndpoints(names ...string) []traffic.Endpoint {
	var endpoints []traffic.Endpoint
	for _, name := range names {
		node := run.getNode(name)
		endpoints = append(endpoints, traffic.Endpoint{Name: name, Site: node.Site, URL: node.URL})
	}
	return endpoints
}

func (run *run) applyToNodes(verb string, action func(cluster.Node) error, newState nodeState, names []string) {
	for _, name := range names {
		run.logAction("%s %s", verb, name)
		if newState == stopped && run.hasInterruptedPeer(name) {
			run.recorder.AddEvent(record.Outage, record.GetTime(), run.getNode(name).Site)
		}
		run.requireSuccess(action(run.getNode(name)))
		run.nodeStates[name] = newState
	}
}

// hasInterruptedPeer reports whether another node of the same site has run, and is now stopped or paused.
func (run *run) hasInterruptedPeer(name string) bool {
	return slices.ContainsFunc(run.cluster.ListNodes(), func(peer cluster.Node) bool {
		state, hasRun := run.nodeStates[peer.Name]
		return hasRun && state != running && peer.Name != name && peer.Site == run.getNode(name).Site
	})
}

func (run *run) startNodes(names ...string) {
	run.applyToNodes("start", run.cluster.StartNode, running, names)
}

func (run *run) startStoppedNodes() { run.startNodes(run.listNodes(stopped)...) }

func (run *run) killNodes(names ...string) {
	run.applyToNodes("kill", run.cluster.KillNode, stopped, names)
}

func (run *run) stopNodes(names ...string) {
	run.waitUntilListening(names...) // A process that has only just started cannot handle SIGTERM yet.
	defer run.recorder.AddEvent(record.Shutdown, record.GetTime(), strings.Join(names, ","))
	run.applyToNodes("stop", run.deployment.StopNode, stopped, names)
}

func (run *run) pauseNodes(names ...string) {
	run.applyToNodes("pause", run.cluster.PauseNode, paused, names)
}

func (run *run) resumeNodes(names ...string) {
	run.applyToNodes("resume", run.cluster.ResumeNode, running, names)
	for _, name := range names {
		run.isSlow[name] = false
	}
}

// powerOffNodes makes the next start of each node a reboot.
func (run *run) powerOffNodes(names ...string) {
	run.killNodes(names...)
	run.applyToNodes("clear the watermark of", run.deployment.ClearWatermark, stopped, names)
}

func (run *run) wipeDisks(names ...string) {
	run.applyToNodes("wipe", cluster.WipeDisk, stopped, names)
}

func (run *run) backUpDisks(names ...string) {
	run.applyToNodes("back up", cluster.BackUpDisk, stopped, names)
}

func (run *run) restoreDisks(names ...string) {
	run.applyToNodes("restore", cluster.RestoreDisk, stopped, names)
}

// backUpRunningNodes kills the nodes, copies their disks, and starts them again.
func (run *run) backUpRunningNodes(names ...string) {
	run.killNodes(names...)
	run.backUpDisks(names...)
	run.expectRecovery()
}

func (run *run) injectFault(arguments ...string) {
	run.logAction("fault %s", strings.Join(arguments, " "))
	run.requireSuccess(run.dev.InjectFault(arguments...))
	for _, argument := range arguments[1:] {
		if _, isNode := run.nodeStates[argument]; isNode && (arguments[0] == "slow" || arguments[0] == "resume") {
			run.isSlow[argument] = arguments[0] == "slow"
		}
	}
}

// editNodes runs "escrowd node SUBCOMMAND" for each node.
func (run *run) editNodes(subcommand string, names ...string) {
	for _, name := range names {
		run.logAction("%s %s", subcommand, name)
		run.requireSuccess(run.deployment.EditConfig("node", subcommand, name))
	}
}

func (run *run) addNode(site string) {
	run.logAction("add a node to %s", site)
	run.requireSuccess(run.deployment.AddNode(site))
}

// vouchForSite runs the site-wide vouch through one of the site's nodes.
func (run *run) vouchForSite(nodeName string) error {
	node := run.getNode(nodeName)
	run.logAction("vouch for %s", node.Site)
	return run.deployment.RunAdminCommand(node,
		"cluster", "vouch", "--site", node.Site, "--accept-risk", "--timeout", run.options.ProgressTimeout.String())
}

func (run *run) swapDisksWithBackups(names ...string) {
	run.applyToNodes("swap the disk and the backup of", cluster.SwapDiskWithBackup, stopped, names)
}
