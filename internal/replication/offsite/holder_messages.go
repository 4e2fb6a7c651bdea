package offsite

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// These bound the memory that a stalled disk or site takes. Leaders repeat what is dropped.
	maxDeferredCount    = 16
	maxPendingSyncCount = 4096
	// recorderCount nodes are asked to save a record, of which one must.
	recorderCount = 2
	// A recorder can be drained or lose its disk, so the request is repeated at each probe, and at this interval during updates.
	recordRefreshInterval = 10 * time.Second
)

// Receive handles any message but CopyInventory and CopyAck, which are for a Sender.
func (h *Holder) Receive(now time.Duration, from topology.NodeID, message protocol.CopyMessage) {
	h.now = now
	switch held := h.findCopy(message.ID); {
	case h.isRetired(message.ID):
	case message.Kind == protocol.CopyRecord:
		h.registry.saveRecord(protocol.HolderRecord{ID: message.ID, Holder: from, Session: message.Session})
	case message.Kind == protocol.CopyRecordAck:
		if held != nil && message.Session.Compare(held.recordedSession) >= 0 {
			held.recordedSession, held.recordAttemptCount, held.refreshAt = message.Session, 0, now+recordRefreshInterval
			held.runDeferred()
		}
	case held != nil && held.isBusy:
		held.deferAction(func() { h.Receive(h.now, from, message) })
	case message.Kind == protocol.CopyDiscard:
		h.discardCopies(message)
		h.sendInventory(from, message)
	case held != nil && now < held.retryAt:
	case held != nil && held.Copy != nil:
		h.receiveForOpenCopy(held, from, message)
	case held != nil && !held.isDamaged:
		h.openCopy(held)
		h.Receive(now, from, message)
	case message.Kind == protocol.CopyQuery:
		h.sendInventory(from, message)
	case message.Kind == protocol.CopyAppend:
		if held == nil {
			h.openCopy(h.addCopy(message.ID))
		} else {
			h.removeCopy(held) // A damaged copy stays until a leader can replace it.
		}
		h.Receive(now, from, message)
	}
}

func (held *heldCopy) deferAction(action func()) {
	held.deferred = append(held.deferred[max(0, len(held.deferred)+1-maxDeferredCount):], action)
}

func (held *heldCopy) runDeferred() {
	actions := held.deferred
	held.deferred = nil
	for _, action := range actions {
		action()
	}
}

func (h *Holder) receiveForOpenCopy(held *heldCopy, from topology.NodeID, message protocol.CopyMessage) {
	held.noticeAt, held.noticeCount = h.now+noticeInterval, 0
	switch update := message.Update; {
	case len(held.callbacks) >= maxPendingSyncCount || held.records.IsBacklogged():
	case message.Kind == protocol.CopyQuery:
		h.respondWhenDurable(held, func() { h.sendInventory(from, message) })
	case held.lacksSpace:
		// Each attempt would otherwise add a chunk before its checkpoint fails. The leader repeats the update.
		held.Sync(func(error) {})
	case message.Kind == protocol.CopyAppend && update != nil:
		if message.Session.Compare(held.latestSession) > 0 {
			held.latestSession = message.Session
		}
		if len(update.Chunk) == 0 {
			held.refreshAt = 0
		}
		isRejected := held.ApplyUpdate(update) != nil && update.End.Length > held.records.GetLength()
		isMismatch := isRejected && update.Start == held.GetReceivedEnd()
		// A copy that has lost records can have the session's start, and yet lack what it has acknowledged since.
		if !isRejected && message.Session.Compare(held.current.Session) > 0 && held.hasPrefix(message.Position) {
			held.setSession(message.Session)
		}
		receivedAt := h.now
		h.respondWhenDurable(held, func() {
			if update.CommittedLength > 0 && held.GetState().End.Length >= update.CommittedLength {
				held.completeAt = max(held.completeAt, receivedAt)
			}
			h.config.Send(from, protocol.CopyMessage{
				Kind: protocol.CopyAck, ID: held.id, Session: message.Session, Attempt: message.Attempt, IsRejected: isRejected, IsMismatch: isMismatch,
				Position: held.GetReceivedEnd(), Copies: []protocol.StoredCopy{held.GetState()},
				IsCompacting: held.isCompacting(), CompactedGeneration: held.GetCompactedGeneration(),
			})
		})
	}
}

// respondWhenDurable waits until the copy is synced and its session is recorded. A node that cannot do both therefore
// responds to no query either, and is not selected again.
func (h *Holder) respondWhenDurable(held *heldCopy, respond func()) {
	held.Sync(func(err error) {
		switch {
		case err != nil:
		case h.requestRecord(held):
			held.backoff = 0
			respond()
		default:
			held.deferAction(func() { h.respondWhenDurable(held, respond) })
		}
	})
}

// ListRecorders returns the nodes that can save the records of holder, in its order of preference.
func ListRecorders(cluster *topology.Cluster, holder topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(listUndrainedNodes(cluster, holder.GetSiteIndex(), holder.GetIndex()), func(peer topology.NodeID) bool { return peer == holder })
}

// requestRecord asks other nodes of the site to save the copy's session. It reports whether one has, or there is none.
func (h *Holder) requestRecord(held *heldCopy) (isRecorded bool) {
	session := held.GetState().Session
	if failpoint.IsEnabled("copy_holder_not_recorded") {
		return true
	}
	isRecorded = session.Compare(held.recordedSession) <= 0
	if isRecorded && (h.now < held.refreshAt || session == protocol.CopySession{}) {
		return true
	}
	peers := ListRecorders(h.config.Cluster, h.config.Node)
	if h.now >= held.nextRecordAt || session != held.requestedSession {
		for _, peer := range selectRound(peers, held.recordAttemptCount, recorderCount) {
			h.config.Send(peer, protocol.CopyMessage{Kind: protocol.CopyRecord, ID: held.id, Session: session})
		}
		held.requestedSession, held.recordAttemptCount, held.nextRecordAt = session, held.recordAttemptCount+1, h.now+timing.UrgentRetryInterval
	}
	return isRecorded || len(peers) == 0
}

func (h *Holder) sendInventory(to topology.NodeID, request protocol.CopyMessage) {
	copies, _ := h.ListCopies()
	copies = slices.DeleteFunc(copies, func(stored protocol.StoredCopy) bool { return stored.ID.Shard != request.ID.Shard })
	h.config.Send(to, protocol.CopyMessage{
		Kind: protocol.CopyInventory, ID: request.ID, Session: request.Session, Copies: copies, LacksSpace: h.lacksSpaceForCopy(request.ID),
	})
}

func (h *Holder) lacksSpaceForCopy(id protocol.CopyID) bool {
	if held := h.findCopy(id); held != nil && held.isDamaged { // A session begins by removing it, which frees space.
		return false
	}
	sizeBytes, availableBytes := h.config.GetMeasuredSpace()
	return checkReserve(sizeBytes, availableBytes, h.config.getReplicaReserve()) != nil
}

// discardCopies removes a copy only if it is exactly as the leader has verified it, and no later session uses it.
func (h *Holder) discardCopies(message protocol.CopyMessage) {
	for _, stored := range message.Copies {
		held := h.findCopy(stored.ID)
		if held != nil && held.Copy != nil && !held.isWritingFiles() && !held.isCompacting() && held.current == stored &&
			held.latestSession.Compare(message.Session) < 0 && stored.Session.Compare(message.Session) < 0 {
			h.config.Logger.Info("removing an off-site copy that a newer one includes", "file", formatFileName(held.id, recordsSuffix))
			h.removeCopy(held)
		}
	}
}
