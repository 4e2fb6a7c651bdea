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

func (s *Sender) sendQuery(node topology.NodeID) {
	if _, isPending := s.queriedAt[node]; !isPending { // A response may be to the earliest query.
		s.queriedAt[node] = s.now
	}
	s.config.Send(node, protocol.CopyMessage{Kind: protocol.CopyQuery, ID: s.id, Session: s.sessionID})
}

func (s *Sender) recordQueryResponse(node topology.NodeID) {
	if queriedAt, isPending := s.queriedAt[node]; isPending {
		delete(s.queriedAt, node)
		distance := s.distances[node.GetSiteIndex()]
		s.distances[node.GetSiteIndex()] = siteDistance{distance.isNear || s.now-queriedAt < maxRegionRoundTrip, distance.sampleCount + 1}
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
