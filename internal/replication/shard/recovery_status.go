package shard

import (
	"fmt"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func (r *replica) describeHalt() string {
	if conflict := r.recovery.conflict; conflict != nil {
		return fmt.Sprintf("halted: another history of this shard has decided requests that this disk lacks, up to term=%d index=%d; "+
			"the shard has served on old disks, so check its pools against your order records", conflict.Term, conflict.Index)
	}
	last := r.log.getLast()
	if r.getMark()&markDamaged != 0 {
		return fmt.Sprintf("halted: term=%d index=%d was committed, but no voter holds it, and this node's disk is damaged; "+
			"keep its data directory, which has the damaged files in quarantine", r.committed.Term, r.committed.Index)
	}
	return fmt.Sprintf("halted: term=%d index=%d was committed, but no voter holds it, and this log ends at term=%d index=%d; "+
		"start the shard's nodes on their latest data directories", r.committed.Term, r.committed.Index, last.Term, last.Index)
}

// describeWait says what a recovering replica lacks, and what the operator can do.
func (r *replica) describeWait() string {
	m, silent, haltedNeighbor := r.manager, r.listSilentVoters(), r.findHaltedNeighbor()
	var description string
	switch foreign := r.recovery.foreignSender; {
	case slices.Contains(silent, foreign):
		return fmt.Sprintf("voter=%s holds another incarnation of this shard; one of the two nodes has the wrong data directory", m.getName(foreign.getNode()))
	case r.needsAnotherDisk() && !slices.ContainsFunc(r.newest.listVoters(), func(id memberID) bool { return r.getMemberMark(id)&markOld != 0 }):
		return fmt.Sprintf("halted: most voters have lost writes (%s); keep their data directories, which have the damaged files in quarantine", r.describeMarks())
	case r.needsAnotherDisk():
		return fmt.Sprintf("halted: most voters have lost writes (%s); start them on their latest data directories", r.describeMarks())
	case r.phase == phasePolling && !r.knowsOfCommit() && !r.getMark().isKnownLoss():
		return r.describeMissingShard()
	case haltedNeighbor != nil && !haltedNeighbor.isHalted():
		description = fmt.Sprintf("waiting for voters=%v of shard=%s, whose commits this old data directory lacks; start them",
			m.listNames(listNodes(haltedNeighbor.listSilentVoters())), m.config.Cluster.FormatShard(haltedNeighbor.shard))
	case haltedNeighbor != nil:
		description = fmt.Sprintf("halted shard=%s shows that this data directory is old; start the nodes on their latest ones",
			m.config.Cluster.FormatShard(haltedNeighbor.shard))
	case r.hasPolledQuorum(r.hasProof) && r.isProven && !r.areProofsConfirmed():
		description = r.describeWitnessWait() // Another voter that has restarted too would confirm nothing.
	case len(silent) > 0:
		description = fmt.Sprintf("waiting for voters=%v to confirm that this disk is current; start them", m.listNames(listNodes(silent)))
	case r.recovery.hasRival:
		description = "another incarnation of this shard has served; start the nodes on the right data directories"
	case r.phase != phasePolling:
		description = fmt.Sprintf("waiting for a voter whose log reaches index=%d; start the nodes on their latest data directories", r.recovery.target.Index)
	case !r.newest.hasQuorum(r.hasLog):
		description = r.describeMissingLogs()
	default:
		description = r.describeWitnessWait()
	}
	if r.checkVouch() == nil {
		description += fmt.Sprintf(", or run `escrowd cluster vouch --site %s`, which can oversell if a disk was wiped, restored or damaged",
			m.config.Cluster.Sites[r.shard.GetSiteIndex()].Name)
	}
	return description
}

func (r *replica) describeMissingLogs() string {
	voters := slices.DeleteFunc(slices.Clone(r.newest.listVoters()), r.hasLog)
	names := r.manager.listNames(listNodes(voters))
	if slices.ContainsFunc(voters, func(id memberID) bool { return r.getMemberMark(id)&^markRefilling != 0 }) {
		return fmt.Sprintf("voters=%v may have lost writes (%s), so nothing confirms that another disk is current; start them on their latest data directories",
			names, r.describeMarks())
	}
	return fmt.Sprintf("voters=%v have empty disks, so nothing confirms that another disk is current; start them on their data directories", names)
}

func (r *replica) describeMarks() string {
	var descriptions []string
	for _, voter := range r.newest.listVoters() {
		if mark := r.getMemberMark(voter); mark != 0 {
			descriptions = append(descriptions, fmt.Sprintf("the disk of %s %s", r.manager.getName(voter.getNode()), mark.describeDisk()))
		}
	}
	return strings.Join(descriptions, ", ")
}

func (r *replica) describeWitnessWait() string {
	silent, confirming := r.listSilentWitnesses(), r.selectIndependentWitnesses(r.newest.Voters).listConfirming()
	if r.mayHaveUnseenSuccessors(r.newest) {
		confirming = r.selectIndependentWitnesses(r.newest.Voters).local
	}
	if !r.hasWitnessQuorum() {
		silent = slices.DeleteFunc(silent, func(id topology.NodeID) bool { return !slices.Contains(confirming, id) })
		if len(silent) == 0 {
			return fmt.Sprintf("too many of witnesses=%v have no record of this shard, so nothing confirms that the voters' disks are current; "+
				"start them on their data directories", r.manager.listNames(confirming))
		}
	}
	return fmt.Sprintf("waiting for witnesses=%v to confirm that the voters' disks are current; start or reconnect them", r.manager.listNames(silent))
}
