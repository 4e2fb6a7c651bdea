package offsite

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// maxRegionRoundTrip exceeds the round trip between the availability zones of a region.
	maxRegionRoundTrip = 5 * time.Millisecond
	// A load only lengthens a round trip. So one short sample shows a near site, but a distant one takes two rounds of queries.
	minDistantSampleCount = 2 * candidatesPerSite
)

// siteDistance is what a leader's queries have shown of another site. The configuration has no regions.
type siteDistance struct {
	isNear      bool
	sampleCount int
}

// pendingQuery is the earliest query since a node's last response.
type pendingQuery struct {
	sentAt     time.Duration
	isRepeated bool
}

func (s *Sender) sendQuery(node topology.NodeID) {
	query, isPending := s.pendingQueries[node]
	if query.isRepeated = isPending; !isPending {
		query.sentAt = s.now
	}
	s.pendingQueries[node] = query
	s.config.Send(node, protocol.CopyMessage{Kind: protocol.CopyQuery, ID: s.id, Session: s.sessionID})
}

func (s *Sender) recordQueryResponse(node topology.NodeID) {
	query, isPending := s.pendingQueries[node]
	delete(s.pendingQueries, node)
	switch siteIndex := node.GetSiteIndex(); {
	case !isPending:
	case s.now-query.sentAt < maxRegionRoundTrip:
		s.distances[siteIndex] = siteDistance{isNear: true}
	case !query.isRepeated:
		s.distances[siteIndex] = siteDistance{s.isNear(node), s.distances[siteIndex].sampleCount + 1}
	case s.session != nil && s.needsDistanceQuery(siteIndex):
		// The delay can be the duration of a cut, so it is no sample (Karn's algorithm). The rounds restart to get one.
		s.roundCount, s.queryAt = 0, min(s.queryAt, s.now+minCleanupInterval)
	}
}

// isNear reports whether node is known to be in the shard's region.
func (s *Sender) isNear(node topology.NodeID) bool { return s.distances[node.GetSiteIndex()].isNear }

func (s *Sender) isDistant(node topology.NodeID) bool {
	return !s.isNear(node) && s.distances[node.GetSiteIndex()].sampleCount >= minDistantSampleCount
}

// needsDistanceQuery reports whether a response from the site can show that the session's copy should move.
func (s *Sender) needsDistanceQuery(siteIndex int) bool {
	switch holder := s.session.holder; {
	case len(s.holderSites) < 2, s.distances[siteIndex].isNear:
		return false
	case siteIndex == holder.GetSiteIndex():
		return !s.isDistant(holder)
	default:
		return s.isNear(holder)
	}
}
