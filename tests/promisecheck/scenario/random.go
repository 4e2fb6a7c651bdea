package scenario

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/cluster"
)

// randomRun draws actions that stay within the manual's assumption: a site loses at most one disk until all its nodes
// are ready again. The sequence depends only on the seed.
type randomRun struct {
	*run
	random       *rand.Rand
	isDrained    map[string]bool
	hasBackup    map[string]bool
	removedCount int
	// site is the target of the current round, so that its actions overlap on the same shards.
	site        string
	hasLostDisk bool
	hasRebooted bool
	slowNodes   []string
}

// applyRandomActions runs rounds of overlapping actions. It ends all faults after each round.
func applyRandomActions(base *run) {
	run := &randomRun{
		run: base, random: rand.New(rand.NewPCG(base.options.Seed, 0)),
		isDrained: map[string]bool{}, hasBackup: map[string]bool{},
	}
	actions := []func(){run.interruptNode, run.interruptSite, run.pauseNode, run.startNode, run.backUpNode, run.loseDisk}
	if run.dev != nil {
		actions = append(actions, run.cutLink, run.cutLink, run.cutLink, run.slowNode)
	} else {
		actions = append(actions, run.drainNode, run.drainNode, run.undrainNode, run.replaceNode, run.unmountSite)
	}
	run.startLoad()
	for range run.options.RoundCount {
		run.site, run.hasLostDisk, run.hasRebooted = drawElement(run.random, run.cluster.ListNodes()).Site, false, false
		for range 3 + run.random.IntN(5) {
			drawElement(run.random, actions)()
			run.sleepFor(drawElement(run.random, []time.Duration{0, 50, 200, 500, 1000, 2000}) * time.Millisecond)
		}
		if run.dev != nil {
			run.injectFault("heal")
			run.endSlowdowns()
		}
		if !run.hasLostDisk {
			run.expectProgressWithoutOneNode()
		}
		run.expectRecovery()
	}
	run.waitUntilDrained(run.filterNodes(func(node cluster.Node) bool { return run.isDrained[node.Name] })...)
}

// expectProgressWithoutOneNode leaves one node of the site down. Only a reboot may make that need a vouch.
func (run *randomRun) expectProgressWithoutOneNode() {
	run.resumeNodes(run.listSiteNodes(paused)...)
	if len(run.listSiteNodes(stopped)) == 0 {
		run.interruptNode()
	}
	for len(run.listSiteNodes(stopped)) > 1 {
		run.startNode()
	}
	if run.hasRebooted {
		run.waitUntilListening(run.listSiteNodes(running)...)
		run.sleepFor(2 * time.Second)
		_ = run.vouchForSite(run.listSiteNodes(running)[0]) // It fails if no shard is stalled.
	}
	run.expectProgress()
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func (run *randomRun) filterSiteNodes(matches func(name string) bool) []string {
	return run.filterNodes(func(node cluster.Node) bool { return node.Site == run.site && matches(node.Name) })
}

func (run *randomRun) listSiteNodes(state nodeState) []string {
	return run.filterSiteNodes(func(name string) bool { return run.nodeStates[name] == state })
}

func (run *randomRun) listNodesByDrain(isDrained bool) []string {
	return run.filterSiteNodes(func(name string) bool { return run.isDrained[name] == isDrained })
}

// drawAtMostOne returns one of the names, or none if there is none.
func (run *randomRun) drawAtMostOne(names []string) []string {
	if len(names) == 0 {
		return nil
	}
	return []string{drawElement(run.random, names)}
}

// interruptNodes kills, stops or powers off the nodes.
func (run *randomRun) interruptNodes(names ...string) {
	switch method := run.random.IntN(3); {
	case method == 0 || run.deployment == nil:
		run.killNodes(names...)
	case method == 1:
		run.stopNodes(names...)
	default:
		run.powerOffNodes(names...)
		run.hasRebooted = true
	}
}

func (run *randomRun) interruptNode() {
	run.interruptNodes(run.drawAtMostOne(run.listSiteNodes(running))...)
}

func (run *randomRun) interruptSite() {
	run.interruptNodes(run.listSiteNodes(running)...)
	for range run.random.IntN(6) {
		run.startNode()
	}
}

func (run *randomRun) pauseNode() { run.pauseNodes(run.drawAtMostOne(run.listSiteNodes(running))...) }

func (run *randomRun) slowNode() {
	for _, name := range run.drawAtMostOne(run.listSiteNodes(running)) {
		run.injectFault("slow", name, "--stop", drawElement(run.random, []string{"20ms", "100ms", "300ms", "450ms"}))
		run.slowNodes = append(run.slowNodes, name)
	}
}

func (run *randomRun) endSlowdowns() {
	for _, name := range run.slowNodes {
		run.injectFault("resume", name)
	}
	run.slowNodes = nil
}

func (run *randomRun) startNode() { run.startNodes(run.drawAtMostOne(run.listSiteNodes(stopped))...) }

func (run *randomRun) backUpNode() {
	for _, name := range run.drawAtMostOne(run.listSiteNodes(running)) {
		run.interruptNodes(name)
		run.backUpDisks(name)
		run.hasBackup[name] = true
		run.startNodes(name)
	}
}

// loseDisk wipes a node's disk, or restores its backup.
func (run *randomRun) loseDisk() {
	if run.hasLostDisk {
		return
	}
	candidates, replaceDisks := run.listSiteNodes(running), run.wipeDisks
	restorable := slices.DeleteFunc(slices.Clone(candidates), func(name string) bool { return !run.hasBackup[name] })
	if len(restorable) > 0 && run.random.IntN(3) > 0 {
		candidates, replaceDisks = restorable, run.restoreDisks
	}
	for _, name := range run.drawAtMostOne(candidates) {
		run.hasLostDisk = true
		run.interruptNodes(name)
		replaceDisks(name)
		run.startNodes(name)
	}
}

// unmountSite runs the whole site on empty directories for a moment, and leaves it stopped with its own.
func (run *randomRun) unmountSite() {
	// After a reboot, only another site can tell this from a new cluster.
	hasOtherSite := slices.ContainsFunc(run.cluster.ListNodes(), func(node cluster.Node) bool { return node.Site != run.site })
	if run.hasLostDisk || !hasOtherSite {
		return
	}
	run.hasLostDisk = true
	run.resumeNodes(run.listSiteNodes(paused)...)
	run.interruptNodes(run.listSiteNodes(running)...)
	run.startWithoutDisks(run.listSiteNodes(stopped), 1, run.interruptNodes)
}

func (run *randomRun) cutLink() {
	arguments := []string{"cut", run.site, drawElement(run.random, run.cluster.ListNodes()).Site}
	if arguments[1] != arguments[2] && run.random.IntN(3) == 0 {
		arguments = append(arguments, "--one-way")
	}
	run.injectFault(arguments...)
}

func (run *randomRun) drainNode() {
	const replicaCount = 3
	if undrained := run.listNodesByDrain(false); len(undrained) > replicaCount {
		name := drawElement(run.random, undrained)
		run.editNodes("drain", name)
		run.isDrained[name] = true
	}
}

func (run *randomRun) undrainNode() {
	for _, name := range run.drawAtMostOne(run.listNodesByDrain(true)) {
		run.editNodes("undrain", name)
		run.isDrained[name] = false
	}
}

// replaceNode adds a spare, and removes a drained node that may still hold replicas. It overlaps no other fault,
// because a rebooted voter would need a vouch while the removed one is not replaced.
func (run *randomRun) replaceNode() {
	const maxRemovedCount = 2 // The load's HTTP drivers know only the initial nodes.
	if run.removedCount == maxRemovedCount {
		return
	}
	for _, name := range run.drawAtMostOne(run.listNodesByDrain(true)) {
		run.expectRecovery()
		run.addNode(run.site)
		run.interruptNodes(name)
		run.logAction("remove %s", name)
		run.requireSuccess(run.deployment.MarkRemoved(name))
		run.removedCount++
		run.expectRecovery()
		run.waitUntilReplaced(name)
	}
}
