package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// sequenceAction is a fault or an operator's action. It affects site 0, unless its name says otherwise.
type sequenceAction struct {
	name string
	// updateState returns false if the action would have no effect, or would be a second disaster.
	updateState func(*sequenceState) bool
	applyAction func(*sequenceRun)
}

// sequenceState decides which actions can follow a prefix, without a simulation.
type sequenceState struct {
	isDown, isDrained                                      [3]bool
	isPaused, isHung, isIsolated, isCut, isRemoteSiteDown  bool
	hasRemoteSite, hasRemovedNodes, hasNewConfig, hasMoved bool
	hasThreeSites, hasAddedNodes, hasDisaster              bool
}

var sequenceActions = slices.Concat(listNodeActions(), listSiteActions(), listLinkActions(), listMembershipActions(), listDisasters())

func setValue[Value comparable](target *Value, value Value) (hasChanged bool) {
	hasChanged, *target = *target != value, value
	return hasChanged
}

func keepState(*sequenceState) bool { return true }

func listNodeActions() (actions []sequenceAction) {
	for _, id := range initialVoters {
		markDown := func(state *sequenceState) bool { return setValue(&state.isDown[id], true) }
		markRunning := func(state *sequenceState) bool { state.isDown[id] = false; return true }
		nodeActions := []sequenceAction{
			{"power-off", markDown, func(run *sequenceRun) { run.Crash(id) }},
			{"reboot", markRunning, func(run *sequenceRun) { run.Crash(id); run.Start(id) }},
			{"kill", markDown, func(run *sequenceRun) { run.Kill(id) }},
			{"wipe", markRunning, func(run *sequenceRun) { run.replaceMachine(id) }},
			{"restore", markRunning, func(run *sequenceRun) { run.damageDisk(id, run.backup.restores[id]) }},
			{"drain", func(state *sequenceState) bool {
				state.hasNewConfig, state.hasAddedNodes = true, true
				return setValue(&state.isDrained[id], true)
			}, func(run *sequenceRun) { run.drainWithSpares(id) }},
		}
		if id == 2 {
			nodeActions = nodeActions[:2] // A node has another role in each shard, so two targets cover the ordered pairs.
		}
		for _, action := range nodeActions {
			action.name = fmt.Sprintf("%s-%d", action.name, id)
			actions = append(actions, action)
		}
	}
	return append(actions,
		sequenceAction{"pause-0", func(state *sequenceState) bool { return !state.isDown[0] && setValue(&state.isPaused, true) }, func(run *sequenceRun) { run.Pause(0) }},
		sequenceAction{"hang-disk-1", func(state *sequenceState) bool { return setValue(&state.isHung, true) }, func(run *sequenceRun) { run.HangDisk(1) }})
}

func listSiteActions() []sequenceAction {
	markBackup := func(state *sequenceState) bool { state.hasNewConfig = false; return true }
	return []sequenceAction{
		{"start-site", func(state *sequenceState) bool { return setValue(&state.isDown, [3]bool{}) }, func(run *sequenceRun) { run.applyToSite(0, run.Start) }},
		{"power-off-site", func(state *sequenceState) bool {
			return setValue(&state.isDown, [3]bool{true, true, true})
		}, func(run *sequenceRun) { run.applyToSite(0, run.Crash) }},
		{"restart-site", keepState, func(run *sequenceRun) { run.restartRunningNodes(run.Kill) }},
		{"reboot-site", keepState, func(run *sequenceRun) { run.restartRunningNodes(run.Crash) }},
		{"move-site", func(state *sequenceState) bool {
			state.isDown = [3]bool{}
			return !state.hasDisaster && setValue(&state.hasMoved, true)
		}, func(run *sequenceRun) {
			run.move = run.copySite(run.MoveToNewMachine)
			run.applyToSite(0, run.Start)
			run.extendStep(witnessDelay)
		}},
		{"wait", keepState, func(run *sequenceRun) { run.RunFor(sequenceReplacementTimeout) }},
		{"back-up", markBackup, func(run *sequenceRun) { run.backup = run.copySite(run.BackUpDisk) }},
		// The backup stays current for every shard but the first, until a disaster.
		{"back-up-and-idle", func(state *sequenceState) bool { return !state.hasDisaster && markBackup(state) }, func(run *sequenceRun) {
			run.backup, run.hasIdleShards = run.copySite(run.BackUpDisk), true
		}},
	}
}

func listLinkActions() []sequenceAction {
	return []sequenceAction{
		{"isolate-2", func(state *sequenceState) bool { return setValue(&state.isIsolated, true) }, func(run *sequenceRun) {
			run.endIsolation = run.Partition([]topology.NodeID{2})
		}},
		{"cut-site", func(state *sequenceState) bool { return state.hasRemoteSite && setValue(&state.isCut, true) }, func(run *sequenceRun) {
			const maxNodeCount = 64 // Includes the spares that later actions add.
			var site []topology.NodeID
			for index := range maxNodeCount {
				site = append(site, topology.MakeNodeID(0, index))
			}
			run.Partition(site)
		}},
		{"power-off-remote-site", func(state *sequenceState) bool {
			return state.hasRemoteSite && setValue(&state.isRemoteSiteDown, true)
		}, func(run *sequenceRun) { run.applyToSite(1, run.Crash) }},
		{"heal", func(state *sequenceState) bool {
			previous := *state
			state.isPaused, state.isHung, state.isIsolated, state.isCut, state.isRemoteSiteDown = false, false, false, false, false
			return previous != *state
		}, (*sequenceRun).endTransientFaults},
	}
}

func listMembershipActions() []sequenceAction {
	return []sequenceAction{
		{"add-spare", func(state *sequenceState) bool {
			state.hasNewConfig, state.hasAddedNodes = true, true
			return true
		}, func(run *sequenceRun) { run.AddSpare(0) }},
		{"drain-three", func(state *sequenceState) bool {
			state.hasNewConfig, state.hasAddedNodes = true, true
			return setValue(&state.isDrained, [3]bool{true, true, true})
		}, func(run *sequenceRun) {
			run.drainWithSpares(initialVoters...)
			run.extendStep(4 * time.Second)
		}},
		{"undrain", func(state *sequenceState) bool {
			return !state.hasRemovedNodes && setValue(&state.isDrained, [3]bool{})
		}, func(run *sequenceRun) {
			for _, id := range initialVoters {
				run.Undrain(id)
			}
		}},
		{"remove-drained", func(state *sequenceState) bool {
			state.hasNewConfig = true
			return state.isDrained != [3]bool{} && setValue(&state.hasRemovedNodes, true)
		}, func(run *sequenceRun) {
			for _, id := range initialVoters {
				if run.hasFinishedDrain(id) {
					run.Remove(id)
				}
			}
		}},
		{"replace-remote-machines", func(state *sequenceState) bool {
			return state.hasRemoteSite && !state.isRemoteSiteDown
		}, (*sequenceRun).replaceRemoteMachines},
	}
}

// listDisasters returns the actions of tier 2, whose names are in capitals. A sequence has at most one.
func listDisasters() []sequenceAction {
	disasters := []sequenceAction{
		{"RESTORE-SITE", keepState, func(run *sequenceRun) { run.replaceDisks(run.ListSiteNodes(0), run.Kill, run.backup) }},
		{"REBOOT-AND-RESTORE-SITE", keepState, func(run *sequenceRun) { run.replaceDisks(run.ListSiteNodes(0), run.Crash, run.backup) }},
		{"REBOOT-INITIAL-NODES-AND-RESTORE-SITE", func(state *sequenceState) bool { return state.hasAddedNodes }, func(run *sequenceRun) {
			run.replaceDisks(run.ListSiteNodes(0), run.rebootUnlessAdded, run.backup)
		}},
		{"REBOOT-AND-RESTORE-TWO-SITES", func(state *sequenceState) bool {
			return state.hasThreeSites && !state.isRemoteSiteDown
		}, (*sequenceRun).restoreTwoSites},
		{"REBOOT-AND-RESTORE-TWO", keepState, func(run *sequenceRun) { run.replaceDisks(initialVoters[:2], run.Crash, run.backup) }},
		{"REBOOT-AND-RESTORE-THREE", keepState, func(run *sequenceRun) { run.replaceDisks(initialVoters, run.Crash, run.backup) }},
		{"WIPE-SITE", keepState, func(run *sequenceRun) { run.replaceDisks(run.ListSiteNodes(0), run.Kill, nil) }},
		{"REBOOT-AND-WIPE-SITE", keepState, func(run *sequenceRun) { run.replaceDisks(run.ListSiteNodes(0), run.Crash, nil) }},
		{"REBOOT-AND-WIPE-TWO", keepState, func(run *sequenceRun) { run.replaceDisks(initialVoters[:2], run.Crash, nil) }},
		{"REBOOT-AND-WIPE-CLUSTER", func(state *sequenceState) bool { return state.hasRemoteSite }, func(run *sequenceRun) {
			run.replaceDisks(run.cluster.ListNodes(), run.Crash, nil)
		}},
		{"REVERT-MOVE", func(state *sequenceState) bool { return state.hasMoved }, (*sequenceRun).revertMove},
		{"REBOOT-WITH-STALE-CONFIG", func(state *sequenceState) bool { return state.hasNewConfig }, (*sequenceRun).rebootWithStaleConfig},
	}
	for index, disaster := range disasters {
		disasters[index].updateState = func(state *sequenceState) bool {
			state.isDown[0], state.isDown[1] = false, false // Every disaster starts at least these nodes.
			return disaster.updateState(state) && setValue(&state.hasDisaster, true)
		}
	}
	return disasters
}
