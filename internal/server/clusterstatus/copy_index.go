package clusterstatus

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/offsite"
)

const (
	missingCopyProblem   = "no undrained node has a complete off-site copy"
	missingRecordProblem = "no undrained node has recorded the holder of the off-site copy"
)

// copyIndex holds what the holders and the recorders report themselves. A leader's view can be a minute old.
type copyIndex struct {
	copies, records map[topology.ShardID][]nodeSession
	// holderSites caches offsite.ListHolderSites by the index of a shard's site.
	holderSites map[int][]int
}

// nodeSession is the session of a copy or a record, and the node that has it.
type nodeSession struct {
	node    topology.NodeID
	session protocol.CopySession
}

func indexCopies(reports Reports) copyIndex {
	index := copyIndex{copies: map[topology.ShardID][]nodeSession{}, records: map[topology.ShardID][]nodeSession{}, holderSites: map[int][]int{}}
	for node, report := range reports {
		for _, stored := range report.OffSite.Copies {
			index.copies[stored.ID.Shard] = append(index.copies[stored.ID.Shard], nodeSession{node, stored.Session})
		}
		for _, record := range report.OffSite.Records {
			index.records[record.ID.Shard] = append(index.records[record.ID.Shard], nodeSession{node, record.Session})
		}
	}
	return index
}

func (survey *survey) listHolderSites(siteIndex int) []int {
	if survey.copies.holderSites[siteIndex] == nil {
		survey.copies.holderSites[siteIndex] = offsite.ListHolderSites(survey.cluster, siteIndex)
	}
	return survey.copies.holderSites[siteIndex]
}

// findCopyProblem returns "" if undrained nodes have the copy of the shard's last recorded session, and its record. That
// copy has every remotely durable write.
func (survey *survey) findCopyProblem(id topology.ShardID, reported *protocol.CopyStatus) string {
	isUndrained := func(node topology.NodeID) bool {
		described := survey.cluster.GetNode(node)
		return described != nil && !described.Drained
	}
	lastSession := reported.RecordedSession
	for _, record := range survey.copies.records[id] {
		if record.session.Compare(lastSession) > 0 {
			lastSession = record.session
		}
	}
	isCurrent := func(stored nodeSession) bool {
		return isUndrained(stored.node) && stored.session != protocol.CopySession{} && stored.session.Compare(lastSession) >= 0
	}
	holders := slices.DeleteFunc(slices.Clone(survey.copies.copies[id]), func(stored nodeSession) bool { return !isCurrent(stored) })
	holderSites := survey.listHolderSites(id.GetSiteIndex())
	holders = slices.DeleteFunc(holders, func(holder nodeSession) bool { return !slices.Contains(holderSites, holder.node.GetSiteIndex()) })
	switch {
	case len(holders) == 0:
		return missingCopyProblem
	case slices.ContainsFunc(survey.copies.records[id], isCurrent),
		slices.ContainsFunc(holders, func(holder nodeSession) bool { return len(offsite.ListRecorders(survey.cluster, holder.node)) == 0 }):
		return ""
	}
	return missingRecordProblem
}
