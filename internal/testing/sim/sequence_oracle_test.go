package sim

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// This file compares a run with the fault model of docs/guarantees.md. hasQuorum states the permitted stalls, and
// isLossPermitted the permitted loss.

type verdict string

const (
	verdictServed         verdict = "tier 1: every shard with a running majority served"
	verdictPermittedStall verdict = "tier 1: permitted stall"
	verdictRecovered      verdict = "tier 2: recovered without an operator"
	verdictRemedied       verdict = "tier 2: recovered after the runbook's remedy"
	verdictPermittedLoss  verdict = "tier 2: permitted loss"
	verdictViolation      verdict = "violation"

	remedyStatistic = "event: remedy for a disaster"
	vouchStatistic  = "event: vouch in a remedy"

	outdatedWitnessStatistic = "event: vouch after a remedy has outdated a witness's record"
)

// forkPattern matches the violations with which the state checks report a second history of a shard in site 0.
var forkPattern = regexp.MustCompile(`(?:leads shard s0-(\d+) in term|shard s0-(\d+) on node \S+ second group)`)

func (run *sequenceRun) checkFaultModel() verdict {
	checkTier := run.checkTierOne
	if run.disaster != nil {
		checkTier = run.checkTierTwo
	}
	result := checkTier()
	if result != verdictPermittedLoss && (run.err != nil || run.Finish() != nil) {
		if index := slices.IndexFunc(run.cluster.ListShards(), func(id topology.ShardID) bool { return !run.hasLeadership(id) }); index >= 0 {
			run.err = fmt.Errorf("%w%s", run.err, run.describeReplicas(run.cluster.ListShards()[index]))
		}
		return verdictViolation
	}
	return result
}

// checkTierOne requires commits during a cut between sites, after its heal, and after a vouch.
func (run *sequenceRun) checkTierOne() verdict {
	shards, result := run.listSiteShards(0), verdictServed
	if run.endIsolation != nil {
		run.endIsolation()
	}
	run.applyToSite(0, run.Resume)
	run.waitForHungDiskDetection()
	run.expectCommits(shards, "it has a quorum", run.hasQuorum)()
	if slices.ContainsFunc(shards, func(id topology.ShardID) bool {
		return !run.hasLeadership(id) && !run.hasQuorum(id) && run.hasMajority(id, (*node).isIntact)
	}) {
		result = verdictPermittedStall
	}
	if len(run.listServingShards()) < len(run.cluster.ListShards()) {
		run.checkProgressDuringOutage()
	}
	return result
}

// checkTierTwo lets every node run on what the disaster has left, and then applies the runbook's remedy.
func (run *sequenceRun) checkTierTwo() verdict {
	if run.err == nil {
		run.endTransientFaults()
		run.applyToSite(0, run.Start)
		run.runGrantStep(false)
		run.runGrantStep(false)
	}
	run.permitsLoss = slices.ContainsFunc(run.listSiteShards(0), run.isLossPermitted)
	if run.err != nil {
		if match := forkPattern.FindStringSubmatch(run.err.Error()); match != nil {
			if index, _ := strconv.Atoi(match[1] + match[2]); run.isLossPermitted(topology.MakeShardID(0, index)) {
				return verdictPermittedLoss
			}
		}
		return verdictViolation
	}
	run.traceEvent("action remedy")
	if run.disaster.applyRemedy(); run.statistics[remedyStatistic] > 0 {
		return verdictRemedied
	}
	return verdictRecovered
}

// isLossPermitted reports whether the faults so far make a shard's old disks indistinguishable from current ones.
func (run *sequenceRun) isLossPermitted(id topology.ShardID) bool {
	return run.disaster.restored != nil && !run.hasNoRemoteRecord && !run.hasOnlyHaltedWitnesses && !run.canDetectLoss(id)
}

// canDetectLoss reports whether a commit that the restored disks lack is known to a witness or an undrained node of site 0.
// Of these, only an initial node that is no witness, and a local witness that those disks have retired, must be reachable.
func (run *sequenceRun) canDetectLoss(id topology.ShardID) bool {
	hasEvidence := func(node *node) bool {
		bootCount, hadWatermark := run.disaster.watermarkBootCounts[replicaKey{node.id, id}]
		return !slices.Contains(run.disaster.skippedWitnesses, replicaKey{node.id, id}) &&
			(node.isInformed(id, run.disaster.keptIndexes[id]) || hadWatermark && bootCount == node.bootCount)
	}
	if run.countNodes(run.listRemoteWitnesses(id), hasEvidence) > 0 {
		return true
	}
	witnesses := run.listLocalWitnesses(id, nil) // The further nodes of a large site get no reports.
	return run.countNodes(run.listUndrainedNodes(0), func(node *node) bool {
		_, hadWatermark := run.disaster.watermarkBootCounts[replicaKey{node.id, id}]
		// No action isolates node 0 from its own site.
		isPolled := node.id.GetIndex() >= run.cluster.Sites[0].GetInitialShardCount() || node.isReachableFrom(0)
		return hasEvidence(node) && (slices.Contains(witnesses, node.id) || isPolled && (node.replicas[id] != nil || hadWatermark))
	}) > 0
}

// findKeptIndexes returns the end of each shard's restored logs, or that of a voter outside ids which is further, but
// also lags. Such a voter supplies its entries, and knows nothing of the lost ones.
func (run *sequenceRun) findKeptIndexes(ids []topology.NodeID, restored *siteCopy) map[topology.ShardID]uint64 {
	keptIndexes := maps.Clone(restored.lastIndexes)
	for id := range keptIndexes {
		committed, survivingIndex := run.getGroup(id).status, uint64(0)
		for _, voter := range committed.Voters {
			if record := run.nodes[voter].replicas[id]; record != nil && !slices.Contains(ids, voter) {
				survivingIndex = max(survivingIndex, record.appliedIndex)
			}
		}
		if survivingIndex < committed.AppliedIndex {
			keptIndexes[id] = max(keptIndexes[id], survivingIndex)
		}
	}
	return keptIndexes
}

// recordWatermarks runs before the disaster replaces a node's disk. A reverted move replaces the watermarks too.
func (run *sequenceRun) recordWatermarks(node *node) {
	restored := run.disaster.restored
	if restored == nil || restored == run.move {
		return
	}
	for _, id := range run.listSiteShards(0) {
		if node.isProven(id) && node.isInformed(id, run.disaster.keptIndexes[id]) && slices.Contains(run.getGroup(id).status.Voters, node.id) {
			run.disaster.watermarkBootCounts[replicaKey{node.id, id}] = node.bootCount
		}
	}
}
