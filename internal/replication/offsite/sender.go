package offsite

import (
	"cmp"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// journal/off-site-copy.md has the reasons for these.
const (
	// sendInterval applies unless a write waits for the copy. The holder syncs every update.
	sendInterval = 500 * time.Millisecond
	// A copy that is behind gets a chunk per catchUpInterval, or one per half chunk of new commits if that is more. Once a
	// write waits for it, only the sendWindow limits the rate.
	catchUpInterval = 30 * time.Millisecond
	maxChunkBytes   = 256 << 10
	// An empty update follows after probeInterval without a response. Only a rejection makes the leader repeat a chunk.
	probeInterval = 600 * time.Millisecond
	// idleProbeInterval bounds the time for which an idle shard overlooks the loss of its copy.
	idleProbeInterval = time.Minute
	// The timeout doubles with each holder that fails, so that a slow link still gets a copy.
	minHolderTimeout = 1500 * time.Millisecond
	maxHolderTimeout = 12 * time.Second
	// compactionInterval lets a series of deletions share a compaction of the copy.
	compactionInterval = 10 * time.Second
	// An incarnation's leader of firstLeaderTerm has no predecessor, and so no former holder to find.
	firstLeaderTerm = 1
)

// LeaderLog is the Log of a Sender. shard.Leadership implements it.
type LeaderLog interface {
	Log
	ReportToHolder(holder topology.NodeID)
}

// Sender keeps the off-site copy of a shard current during one leadership.
type Sender struct {
	config *Config
	log    LeaderLog
	reader Reader
	id     protocol.CopyID
	now    time.Duration
	lag    lagMeter
	// requiredLength is the longest prefix for which a write has waited.
	requiredLength int64
	holderTimeout  time.Duration
	// sessionID is that of session, or of the last one while session is nil.
	sessionID protocol.CopySession
	session   *session
	// recordedSession is the last session that became isRecorded.
	recordedSession protocol.CopySession
	selection
}

// session is the state of the stream to one holder.
type session struct {
	holder      topology.NodeID
	start, sent protocol.LogPosition
	window      sendWindow
	attempt     uint32
	// isRecorded is set once the holder has reached start, and a record of that exists.
	isRecorded bool
	// committedLength is that of the last update. If it exceeds sent, the copy is catching up.
	committedLength int64
	isReading       bool
	// compactedGeneration is skipFreedPools unless the holder is due for a compaction.
	compactedGeneration uint64

	sendAt, probeAt, compactAt, awaitingSince time.Duration
	// nextRequestedProbeAt limits the rate of RequestProbe.
	nextRequestedProbeAt time.Duration
}

// NewSender returns the sender of the leader with the given term. The first Advance starts it.
func NewSender(config *Config, id protocol.CopyID, term uint64, log LeaderLog) *Sender {
	return &Sender{
		config: config, log: log, reader: Reader{log, config.Retention, config.Executor}, id: id,
		sessionID: protocol.CopySession{Term: term}, holderTimeout: minHolderTimeout,
		selection: selection{pendingQueries: map[topology.NodeID]pendingQuery{}, distances: map[int]siteDistance{}},
	}
}

// GetAcknowledgedLength returns the length of the prefix that a recorded holder has synced.
func (s *Sender) GetAcknowledgedLength() int64 { return s.lag.acknowledgedLength }

// RequireLength makes the next Advance send the log up to length without delay.
func (s *Sender) RequireLength(length int64) { s.requiredLength = length }

// RequestProbe makes the sender check soon that the holder still has the copy, and that its record exists.
func (s *Sender) RequestProbe() {
	if current := s.session; current != nil {
		current.probeAt = min(current.probeAt, current.nextRequestedProbeAt)
	}
}

// GetStatus describes the copy as of the last Advance.
func (s *Sender) GetStatus() *protocol.CopyStatus {
	status := &protocol.CopyStatus{Lag: s.lag.getLag(s.now), LagBytes: s.lag.length - s.lag.acknowledgedLength, RecordedSession: s.recordedSession}
	if status.IsIncomplete = s.session == nil || !s.session.isRecorded; s.session != nil {
		status.HasHolder, status.Holder = true, s.session.holder
	}
	for _, known := range s.peers {
		if known.lacksSpace && status.HasHolder && s.isNear(status.Holder) && s.isDistant(known.node) {
			status.LacksDistantSpace = true
		}
		if known.mismatchCount >= divergedMismatchCount {
			status.DivergedHolders = append(status.DivergedHolders, known.node)
		}
	}
	return status
}

// FindContradictingHolder returns a node whose copy has commits that the log lacks. They are lost unless this leader has a successor.
func (s *Sender) FindContradictingHolder() (holder topology.NodeID, found bool) {
	if s.contradictingPeer == nil {
		return 0, false
	}
	return s.contradictingPeer.node, true
}

// Advance does the work that is due.
func (s *Sender) Advance(now time.Duration) {
	s.now = now
	s.lag.recordCommit(now, s.reader.Log.GetRecordLength())
	if current := s.session; current != nil && (now-current.awaitingSince >= s.holderTimeout || !s.mayHoldCopy(current.holder)) {
		s.holderTimeout = min(2*s.holderTimeout, maxHolderTimeout)
		s.endSession()
	}
	if now >= s.getQueryTime() {
		s.advanceSelection()
	}
	if s.session == nil {
		return
	}
	if now >= s.getSendTime() {
		s.readUpdate()
	}
	if current := s.session; current != nil && now >= current.probeAt {
		current.nextRequestedProbeAt = now + probeInterval
		s.sendUpdate(&protocol.LogUpdate{Start: current.sent, End: current.sent, CommittedLength: s.log.GetRecordLength()})
	}
}

// GetNextDeadline returns when Advance must next be called.
func (s *Sender) GetNextDeadline() time.Duration {
	next := s.getQueryTime()
	if current := s.session; current != nil {
		if next = min(next, s.getSendTime(), current.probeAt); current.awaitingSince != deadline.Never {
			next = min(next, current.awaitingSince+s.holderTimeout)
		}
	}
	return next
}

func (s *Sender) beginSession(holder topology.NodeID, holderEnd protocol.LogPosition) {
	s.endSession()
	length := s.reader.Log.GetRecordLength()
	checksum, _, _ := s.reader.Log.GetRecordChecksum(length) // That of the end is in memory.
	s.sessionID.Sequence++
	s.session = &session{
		holder: holder, start: protocol.LogPosition{Length: length, Checksum: checksum}, sent: holderEnd, window: sendWindow{size: minWindowBytes},
		compactedGeneration: skipFreedPools, awaitingSince: deadline.Never,
	}
	if holderEnd.Length < length {
		s.session.probeAt = s.now + probeInterval
	}
	s.roundCount, s.queryAt = 0, s.now+minCleanupInterval
	if _, term := protocol.SplitTerm(s.sessionID.Term); s.sessionID.Sequence == 1 && (term > firstLeaderTerm || length-holderEnd.Length > maxResumeBytes) {
		s.queryAllNodes()
	}
	s.config.Logger.Info("copying the record log to another site", "shard", s.config.Cluster.FormatShard(s.id.Shard),
		"holder", s.config.Cluster.GetNode(holder).Name, "missing_bytes", length-holderEnd.Length)
}

func (s *Sender) endSession() {
	if s.session != nil {
		s.getPeer(s.session.holder).mayHaveCopy = true
		s.session, s.roundCount, s.queryAt = nil, 0, s.now
		s.lag.discardAcks(s.now)
	}
	s.offers = nil
}

func (s *Sender) getSendTime() time.Duration {
	current, length := s.session, s.reader.Log.GetRecordLength()
	switch {
	case current.isReading, current.window.isFull(),
		current.sent.Length == length && current.compactedGeneration == skipFreedPools:
		return deadline.Never
	case length-current.committedLength >= maxChunkBytes/2, s.requiredLength > current.sent.Length:
		return s.now
	default:
		return current.sendAt
	}
}

func (s *Sender) readUpdate() {
	current, attempt := s.session, s.session.attempt
	current.isReading = true
	// One read is in progress at a time, so small chunks would bound the rate at which a waiting write is reached.
	chunkBytes := max(int64(cmp.Or(s.config.ChunkBytes, maxChunkBytes)), (s.requiredLength-current.sent.Length)/2)
	s.reader.ReadUpdate(current.sent, current.compactedGeneration, int(min(chunkBytes, maxChunkBytes, current.window.size)), func(update *protocol.LogUpdate, err error) {
		switch current.isReading = false; {
		case s.session != current || current.attempt != attempt:
		case err != nil:
			s.endSession()
			s.queryAt += maxQueryInterval
		default:
			current.sent, current.committedLength, current.sendAt = update.End, update.CommittedLength, s.now+sendInterval
			if update.End.Length < update.CommittedLength {
				current.sendAt = s.now + catchUpInterval*time.Duration(len(update.Chunk))/maxChunkBytes
			} else {
				current.compactedGeneration = skipFreedPools
			}
			if len(update.Chunk) > 0 {
				current.window.recordChunk(s.now, update.End.Length, len(update.Chunk))
				s.log.ReportToHolder(current.holder)
			}
			s.sendUpdate(update)
		}
	})
}

func (s *Sender) sendUpdate(update *protocol.LogUpdate) {
	current := s.session
	current.awaitingSince, current.probeAt = min(current.awaitingSince, s.now), s.now+probeInterval
	s.config.Send(current.holder, protocol.CopyMessage{
		Kind: protocol.CopyAppend, ID: s.id, Session: s.sessionID, Attempt: current.attempt, Position: current.start, Update: update,
	})
}

// Receive handles a CopyInventory or a CopyAck.
func (s *Sender) Receive(now time.Duration, from topology.NodeID, message protocol.CopyMessage) {
	switch s.now = now; {
	case message.Kind == protocol.CopyInventory && message.Session == protocol.CopySession{}:
		s.getPeer(from).mayHaveCopy = true
	case message.ID != s.id || message.Session.Term != s.sessionID.Term:
	case message.Kind == protocol.CopyInventory:
		s.recordQueryResponse(from)
		s.getPeer(from).lacksSpace = message.LacksSpace
		s.receiveInventory(s.getPeer(from), message.Copies)
	case s.session != nil && from == s.session.holder && message.Session == s.sessionID && len(message.Copies) == 1:
		s.receiveAck(message, message.Copies[0])
	}
}

func (s *Sender) receiveAck(ack protocol.CopyMessage, stored protocol.StoredCopy) {
	current := s.session
	if ack.IsMismatch || !s.mayHavePrefix(ack.Position) {
		s.getPeer(current.holder).unusableEnd = &stored.End
		s.endSession()
		return
	}
	if ack.IsRejected && ack.Attempt == current.attempt {
		if ack.Position.Length < s.lag.acknowledgedLength { // The holder has lost data, so its record is void.
			s.beginSession(current.holder, ack.Position)
			return
		}
		current.attempt, current.sent, current.window.chunks, current.sendAt = current.attempt+1, ack.Position, nil, s.now
	}
	if current.window.recordAck(s.now, ack.Position.Length); stored.Session.Compare(s.sessionID) >= 0 {
		if !current.isRecorded {
			current.isRecorded, s.recordedSession, s.roundCount, s.queryAt = true, s.sessionID, 0, s.now+minCleanupInterval
		}
		s.lag.recordAck(stored.End.Length)
	}
	if s.now-current.awaitingSince < probeInterval {
		s.holderTimeout = minHolderTimeout
	}
	if current.isRecorded && stored.End.Length >= current.sent.Length {
		current.awaitingSince, current.probeAt = deadline.Never, s.now+idleProbeInterval
	} else {
		current.awaitingSince, current.probeAt = s.now, s.now+probeInterval
	}
	s.scheduleCompaction(ack)
}

func (s *Sender) scheduleCompaction(ack protocol.CopyMessage) {
	current := s.session
	if s.config.Retention.GetGeneration(s.reader.Log.GetRows()) <= ack.CompactedGeneration {
		return
	}
	if s.now >= current.compactAt {
		if current.compactAt = s.now + compactionInterval; !ack.IsCompacting {
			current.compactedGeneration = ack.CompactedGeneration
		}
	}
	current.probeAt = min(current.probeAt, current.compactAt)
}

// mayHavePrefix also holds for a position inside a gap, which only the holder can check.
func (s *Sender) mayHavePrefix(position protocol.LogPosition) bool {
	checksum, isKnown, err := s.reader.Log.GetRecordChecksum(position.Length)
	return err == nil && (!isKnown || checksum == normalizePosition(position).Checksum)
}
