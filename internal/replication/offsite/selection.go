package offsite

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	candidatesPerSite = 2
	// Rounds of queries follow at doubling intervals.
	minQueryInterval   = 400 * time.Millisecond
	maxQueryInterval   = 1600 * time.Millisecond
	minCleanupInterval = time.Second
	// A copy that lacks at most maxResumeBytes is selected without waiting for other responses.
	maxResumeBytes = 1 << 20
	// divergedMismatchCount rounds outlast a leader that has been replaced, and whose successor has extended the copy.
	divergedMismatchCount = 4
)

// selection finds a holder while a Sender has no session. During one, it finds and removes the copies of former holders.
type selection struct {
	peers      []*peer
	roundCount int
	queryAt    time.Duration
	// candidates got the last round's query, and are in order of preference within a site. offers are in order of arrival.
	candidates []topology.NodeID
	offers     []offer
	// contradictingPeer, unless nil, has a copy whose end the log itself refutes. A rejected chunk may have other causes.
	contradictingPeer *peer
	// holderSites caches ListHolderSites of holderSitesCluster.
	holderSites        []int
	holderSitesCluster *topology.Cluster
	pendingQueries     map[topology.NodeID]pendingQuery
	// distances is by site index.
	distances map[int]siteDistance
}

type offer struct {
	node topology.NodeID
	end  protocol.LogPosition
}

// peer is what a leader knows of a node in another site.
type peer struct {
	node topology.NodeID
	// mayHaveCopy is set until the node is known to have no copy that the current one will replace.
	mayHaveCopy bool
	// lacksSpace is that of the node's last inventory.
	lacksSpace bool
	// unusableEnd, unless nil, is the end of a copy that a session could not continue.
	unusableEnd *protocol.LogPosition
	// mismatchCount counts the rounds in a row in which the node's copy was no prefix of the log.
	mismatchCount  int
	nextMismatchAt time.Duration
}

// listUndrainedNodes returns the nodes of a site around its ring, from firstIndex on.
func listUndrainedNodes(cluster *topology.Cluster, siteIndex, firstIndex int) (ids []topology.NodeID) {
	nodes := cluster.Sites[siteIndex].Nodes
	for offset := range nodes {
		if index := (firstIndex + offset) % len(nodes); !nodes[index].Drained {
			ids = append(ids, topology.MakeNodeID(siteIndex, index))
		}
	}
	return ids
}

// selectRound returns up to count nodes. Successive rounds cover all.
func selectRound(nodes []topology.NodeID, roundIndex, count int) (selected []topology.NodeID) {
	for offset := range min(count, len(nodes)) {
		selected = append(selected, nodes[(roundIndex*count+offset)%len(nodes)])
	}
	return selected
}

func (s *Sender) getPeer(node topology.NodeID) *peer {
	index := slices.IndexFunc(s.peers, func(known *peer) bool { return known.node == node })
	if index < 0 {
		index, s.peers = len(s.peers), append(s.peers, &peer{node: node})
	}
	return s.peers[index]
}

func (s *Sender) needsQuery(known *peer) bool {
	return known.mayHaveCopy && !s.config.Cluster.GetNode(known.node).IsRemoved()
}

func (s *Sender) getQueryTime() time.Duration {
	if s.session != nil && !slices.ContainsFunc(s.peers, s.needsQuery) && !slices.ContainsFunc(s.holderSites, s.needsDistanceQuery) {
		return deadline.Never
	}
	return s.queryAt
}

func (s *Sender) advanceSelection() {
	if len(s.offers) > 0 {
		s.selectHolder()
		return
	}
	s.candidates = nil
	for _, known := range s.peers {
		if s.needsQuery(known) {
			s.candidates = append(s.candidates, known.node)
		}
	}
	interval, maxInterval := minCleanupInterval, idleProbeInterval
	if s.session == nil {
		interval, maxInterval = minQueryInterval, maxQueryInterval
	}
	s.addRoundCandidates()
	for _, node := range s.candidates {
		s.sendQuery(node)
	}
	s.roundCount, s.queryAt = s.roundCount+1, s.now+min(interval<<min(s.roundCount, 8), maxInterval)
}

// addRoundCandidates starts at nodes that do not depend on the leader or on growth, so a new leader finds the last holder.
func (s *Sender) addRoundCandidates() {
	cluster := s.config.Cluster
	for siteIndex := range cluster.Sites {
		if siteIndex == s.id.Shard.GetSiteIndex() || s.session != nil && !s.needsDistanceQuery(siteIndex) {
			continue
		}
		nodes := listUndrainedNodes(cluster, siteIndex, s.id.Shard.GetIndex()%cluster.Sites[siteIndex].GetInitialShardCount())
		nodes = slices.DeleteFunc(nodes, func(node topology.NodeID) bool { return !s.mayHoldCopy(node) })
		for _, node := range selectRound(nodes, s.roundCount, candidatesPerSite) {
			if !slices.Contains(s.candidates, node) {
				s.candidates = append(s.candidates, node)
			}
			if s.roundCount == 0 && s.sessionID.Sequence == 0 {
				s.getPeer(node).mayHaveCopy = true
			}
		}
	}
}

// queryAllNodes looks for the last leader's holder, which is no candidate if the candidates were down when it was selected.
// Its copy may be the only evidence of a rollback, so advanceSelection repeats each query until the node responds.
func (s *Sender) queryAllNodes() {
	for _, node := range s.config.Cluster.ListNodes() {
		if node.GetSiteIndex() != s.id.Shard.GetSiteIndex() && !s.config.Cluster.GetNode(node).IsRemoved() &&
			!slices.ContainsFunc(s.peers, func(known *peer) bool { return known.node == node }) {
			s.peers = append(s.peers, &peer{node: node, mayHaveCopy: true})
			s.sendQuery(node)
		}
	}
}

// selectHolder prefers a site outside the shard's region, then the longest copy, and then the site that responded first.
func (s *Sender) selectHolder() {
	getSiteRank := func(node topology.NodeID) int {
		return slices.IndexFunc(s.offers, func(other offer) bool { return other.node.GetSiteIndex() == node.GetSiteIndex() })
	}
	offers := s.offers
	if slices.ContainsFunc(offers, func(other offer) bool { return s.isDistant(other.node) }) {
		offers = slices.DeleteFunc(slices.Clone(offers), func(other offer) bool { return s.isNear(other.node) })
	}
	best := slices.MinFunc(offers, func(first, second offer) int {
		return cmp.Or(cmp.Compare(second.end.Length, first.end.Length), cmp.Compare(getSiteRank(first.node), getSiteRank(second.node)),
			cmp.Compare(slices.Index(s.candidates, first.node), slices.Index(s.candidates, second.node)))
	})
	s.beginSession(best.node, best.end)
}

func (s *Sender) receiveInventory(sender *peer, copies []protocol.StoredCopy) {
	var end protocol.LogPosition
	if index := slices.IndexFunc(copies, func(stored protocol.StoredCopy) bool { return stored.ID == s.id }); index >= 0 {
		end = copies[index].End
	}
	s.discardReplacedCopies(sender, copies)
	switch current := s.session; {
	case !s.checkPrefix(sender, end), !s.mayHoldCopy(sender.node), sender.lacksSpace:
	case current != nil && s.isNear(current.holder) && s.isDistant(sender.node):
		s.beginSession(sender.node, end)
	case current != nil && s.isDistant(current.holder) && s.isNear(sender.node):
	case current != nil:
		if !current.isRecorded && sender.node != current.holder && end.Length > current.sent.Length+maxResumeBytes {
			s.beginSession(sender.node, end) // A former holder is back before its successor has caught up.
		}
	case end.Length > 0 && s.reader.Log.GetRecordLength()-end.Length <= maxResumeBytes:
		s.beginSession(sender.node, end)
	case !slices.ContainsFunc(s.offers, func(other offer) bool { return other.node == sender.node }):
		s.offers, s.queryAt = append(s.offers, offer{sender.node, end}), min(s.queryAt, s.now+minQueryInterval)
		if len(s.offers) >= len(s.candidates) {
			s.selectHolder()
		}
	}
}

// checkPrefix reports whether this leader can continue a copy that ends at end, and records a divergence.
func (s *Sender) checkPrefix(holder *peer, end protocol.LogPosition) bool {
	if !s.mayHavePrefix(end) {
		s.contradictingPeer = holder
	} else if holder.unusableEnd == nil || *holder.unusableEnd != end {
		holder.mismatchCount = 0
		return true
	}
	if s.now < holder.nextMismatchAt {
		return false
	}
	holder.nextMismatchAt = s.now + minCleanupInterval/2
	if holder.mismatchCount++; holder.mismatchCount == divergedMismatchCount {
		s.config.Logger.Error("an off-site copy has commits that the shard has lost; keeping it", "shard", s.config.Cluster.FormatShard(s.id.Shard),
			"holder", s.config.Cluster.GetNode(holder.node).Name, "copy_length", end.Length, "log_length", s.reader.Log.GetRecordLength())
	}
	return false
}

// discardReplacedCopies asks a node to remove the copies that are verified prefixes of the acknowledged one.
func (s *Sender) discardReplacedCopies(sender *peer, copies []protocol.StoredCopy) {
	var replaced []protocol.StoredCopy
	sender.mayHaveCopy = false
	for _, stored := range copies {
		if stored.ID == s.id && s.session != nil && sender.node == s.session.holder {
			continue
		}
		checksum, isKnown, _ := s.reader.Log.GetRecordChecksum(stored.End.Length)
		isPrefix := isKnown && checksum == stored.End.Checksum
		sender.mayHaveCopy = sender.mayHaveCopy || isPrefix || stored.ID == s.id
		if isPrefix && s.session != nil && s.session.isRecorded && stored.End.Length <= s.lag.acknowledgedLength {
			replaced = append(replaced, stored)
		}
	}
	// One request per query, because a refusal is another inventory.
	if index := slices.Index(s.candidates, sender.node); index >= 0 && len(replaced) > 0 {
		s.candidates = slices.Delete(s.candidates, index, index+1)
		s.config.Send(sender.node, protocol.CopyMessage{Kind: protocol.CopyDiscard, ID: s.id, Session: s.sessionID, Copies: replaced})
	}
}
