package shard

import (
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func (r *replica) describeHalt() string {
	if conflict := r.recovery.conflict; conflict != nil {
		return fmt.Sprintf("halted: another history of this shard has decided requests that this disk lacks, up to term=%d index=%d; "+
			"the shard has served on old disks, so check its pools against your order records", conflict.Term, conflict.Index)
	}
	last := r.log.getLast()
	return fmt.Sprintf("halted: term=%d index=%d was committed, but no voter holds it, and this log ends at term=%d index=%d; "+
		"stop the shard's nodes, and start them all on their latest data directories", r.committed.Term, r.committed.Index, last.Term, last.Index)
}

// describeWait says what a recovering replica lacks, and what the operator can do.
func (r *replica) describeWait() string {
	h, silent := r.host, r.listSilentVoters()
	var description string
	switch foreign := r.recovery.foreignSender; {
	case slices.Contains(silent, foreign):
		return fmt.Sprintf("voter=%s holds another incarnation of this shard; one of the two nodes has the wrong data directory", h.getName(foreign.getNode()))
	case r.phase == phasePolling && !r.knowsOfCommit():
		return r.describeMissingShard()
	case len(silent) > 0:
		description = fmt.Sprintf("waiting for voters=%v to confirm that this disk is current; start them", h.listNames(listNodes(silent)))
	case r.recovery.hasRival:
		description = "another incarnation of this shard has served; start the nodes on the right data directories"
	case r.phase != phasePolling:
		description = fmt.Sprintf("waiting for a voter whose log reaches index=%d; start the nodes on their latest data directories", r.recovery.target.Index)
	case !r.newest.hasQuorum(r.hasLog):
		description = fmt.Sprintf("voters=%v have empty disks, so nothing confirms that another disk is current; start them on their data directories",
			h.listNames(listNodes(slices.DeleteFunc(slices.Clone(r.newest.listVoters()), r.hasLog))))
	case r.findHaltedNeighbor() != nil:
		description = fmt.Sprintf("halted shard=%s shows that this data directory is old; start the nodes on their latest ones",
			h.config.Cluster.FormatShard(r.findHaltedNeighbor().shard))
	default:
		description = r.describeWitnessWait()
	}
	if r.checkVouch() == nil {
		description += fmt.Sprintf(", or run `escrowd cluster vouch --site %s`, which can oversell if a disk was wiped, restored or damaged",
			h.config.Cluster.Sites[r.shard.GetSiteIndex()].Name)
	}
	return description
}

func (r *replica) describeWitnessWait() string {
	silent, confirming := r.listSilentWitnesses(), r.selectIndependentWitnesses(r.newest.Voters).listConfirming()
	if !r.hasWitnessQuorum() {
		silent = slices.DeleteFunc(silent, func(id topology.NodeID) bool { return !slices.Contains(confirming, id) })
		if len(silent) == 0 {
			return fmt.Sprintf("too many of witnesses=%v have no record of this shard, so nothing confirms that the voters' disks are current; "+
				"start them on their data directories", r.host.listNames(confirming))
		}
	}
	return fmt.Sprintf("waiting for witnesses=%v to confirm that the voters' disks are current; start or reconnect them", r.host.listNames(silent))
}
