package offsite

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage"
)

const (
	compactionStepInterval = 20 * time.Millisecond
	// A copy whose disk has failed ignores leaders for a doubling time, so that they select another holder.
	minFailureBackoff = time.Second
	maxFailureBackoff = 5 * time.Minute
	// Only a leader's memory knows the former holders. One that no leader contacts for noticeInterval therefore
	// notifies noticeRecipientCount nodes of the shard's site, and the next ones each time.
	noticeInterval       = idleProbeInterval + 2*time.Second
	noticeRecipientCount = 8
)

// ErrCopyIsOpening means that a repeat of Holder.ReadChunk may succeed.
var ErrCopyIsOpening = errors.New("the off-site copy is being verified")

// Config is shared by a node's Holder and Senders. Their owner keeps Cluster current.
type Config struct {
	Storage
	Cluster *topology.Cluster
	Node    topology.NodeID
	Logger  *slog.Logger
	// ChunkBytes, unless it is 0, lowers the size of an update for which no write waits.
	ChunkBytes int
	// GetMeasuredSpace returns a recent result of FS.MeasureSpace without I/O, which would lengthen the round trip of a query.
	GetMeasuredSpace func() (sizeBytes, availableBytes uint64)
	// Send may lose, duplicate or reorder messages.
	Send func(to topology.NodeID, message protocol.CopyMessage)
}

// Holder keeps a node's copies of other sites' shards, and its records of the holders in its own site. No error of its
// files stops the node.
type Holder struct {
	config     *Config
	now        time.Duration
	copies     []*heldCopy
	registry   registry
	nextStepAt time.Duration
}

type heldCopy struct {
	id protocol.CopyID
	// Copy is nil while isBusy is set, and after a failure to open it.
	*Copy
	// isBusy is set while the files are opened or removed.
	isBusy, isDamaged bool
	retryAt, backoff  time.Duration
	// latestSession is the highest of any CopyAppend, and recordedSession the highest that another node has saved.
	latestSession, recordedSession protocol.CopySession
	recordAttemptCount             int
	nextRecordAt                   time.Duration
	// requestedSession is that of the last CopyRecord, which is repeated from refreshAt on even if it has been saved.
	requestedSession protocol.CopySession
	refreshAt        time.Duration
	noticeAt         time.Duration
	noticeCount      int
	// completeAt, unless it is 0, is the arrival of the last synced update that reached the end of the leader's log.
	completeAt time.Duration
	// deferred waits for the end of isBusy, or for recordedSession.
	deferred []func()
}

// NewHolder starts to open the copies in config.FS.
func NewHolder(config *Config) (*Holder, error) {
	h := &Holder{config: config, registry: registry{config: config}}
	ids, err := ListCopyIDs(config.FS)
	if err := errors.Join(err, h.registry.loadRecords()); err != nil {
		return nil, err
	}
	for _, id := range ids {
		h.openCopy(h.addCopy(id))
	}
	return h, nil
}

// Close requires that no work of the Executor is in progress.
func (h *Holder) Close() (err error) {
	for _, held := range h.copies {
		if held.Copy != nil {
			err = errors.Join(err, held.Close())
		}
	}
	return err
}

func (h *Holder) addCopy(id protocol.CopyID) *heldCopy {
	held := &heldCopy{id: id}
	h.copies = append(h.copies, held)
	return held
}

func (h *Holder) findCopy(id protocol.CopyID) *heldCopy {
	if index := slices.IndexFunc(h.copies, func(held *heldCopy) bool { return held.id == id }); index >= 0 {
		return h.copies[index]
	}
	return nil
}

func (h *Holder) openCopy(held *heldCopy) {
	held.isBusy, held.completeAt = true, 0
	h.config.OpenCopy(held.id, func(opened *Copy, err error) {
		if held.Copy, held.isBusy, held.isDamaged = opened, false, errors.Is(err, storage.ErrCorrupt); err != nil {
			h.recordFailure(held, err)
		} else if opened.journalErr != nil {
			h.config.Logger.Error("an off-site copy has lost records; keeping its prefix", "error", opened.journalErr)
		}
		held.runDeferred()
	})
}

func (h *Holder) recordFailure(held *heldCopy, err error) {
	held.backoff = min(max(2*held.backoff, minFailureBackoff), maxFailureBackoff)
	held.retryAt = h.now + held.backoff
	h.config.Logger.Error("an off-site copy has failed", "file", formatFileName(held.id, recordsSuffix), "error", err)
}

func (held *heldCopy) isWritingFiles() bool {
	return held.isBusy || held.Copy != nil && (held.isWriting || held.compaction.isBusy)
}

func (h *Holder) removeCopy(held *heldCopy) {
	if held.Copy != nil {
		_ = held.Close() // No write needs to succeed.
	}
	held.Copy, held.isBusy, held.deferred = nil, true, nil
	h.config.Executor.Submit(func() error { return removeFiles(h.config.FS, held.id) }, func(err error) {
		if held.isBusy = false; err != nil {
			h.recordFailure(held, err)
		} else {
			h.copies = slices.DeleteFunc(h.copies, func(other *heldCopy) bool { return other == held })
		}
		held.runDeferred()
	})
}

// Advance does the work that is due.
func (h *Holder) Advance(now time.Duration) {
	h.now = now
	for _, held := range h.copies {
		if held.Copy != nil && now >= held.noticeAt {
			h.sendNotices(held)
		}
		switch {
		case held.Copy == nil:
		case held.err != nil && !held.isWritingFiles():
			h.recordFailure(held, errors.Join(held.err, held.Close()))
			held.Copy, held.deferred = nil, nil
			h.openCopy(held) // A recovery can read it even if the disk is full.
		case held.HasCompactionStep() && now >= h.nextStepAt:
			h.nextStepAt = now + compactionStepInterval
			held.RunCompactionStep()
		}
	}
}

// GetNextDeadline returns when Advance must next be called.
func (h *Holder) GetNextDeadline() time.Duration {
	next := deadline.Never
	for _, held := range h.copies {
		if held.Copy == nil {
			continue
		}
		if next = min(next, held.noticeAt); held.HasCompactionStep() {
			next = min(next, h.nextStepAt)
		}
	}
	return next
}

// sendNotices only starts the timer of a copy that was opened at the start.
func (h *Holder) sendNotices(held *heldCopy) {
	if shard := held.id.Shard; held.noticeAt != 0 && h.config.Cluster.HasShard(shard) {
		nodes := listUndrainedNodes(h.config.Cluster, shard.GetSiteIndex(), h.config.Cluster.GetPreferredLeader(shard).GetIndex())
		for _, node := range selectRound(nodes, held.noticeCount, noticeRecipientCount) {
			h.config.Send(node, protocol.CopyMessage{Kind: protocol.CopyInventory, ID: held.id})
		}
		held.noticeCount++
	}
	held.noticeAt = h.now + noticeInterval
}

// ListCopies returns the intact copies. isComplete is false while one is being verified, or a retired one can still grow.
func (h *Holder) ListCopies() (copies []protocol.StoredCopy, isComplete bool) {
	for _, held := range h.copies {
		if held.Copy != nil {
			copies = append(copies, held.GetState())
		}
	}
	return copies, !slices.ContainsFunc(h.copies, func(held *heldCopy) bool {
		return held.isBusy || held.Copy != nil && held.isWriting && h.isRetired(held.id)
	})
}

// isRetired fences an incarnation, so that no write becomes remotely durable after a recovery has listed the copies.
func (h *Holder) isRetired(id protocol.CopyID) bool {
	return id.RecoveryNumber < h.config.Cluster.GetRecoveryNumber(id.Shard)
}

// ListHolderRecords returns the last record of each shard that this node has received.
func (h *Holder) ListHolderRecords() []protocol.HolderRecord { return slices.Clone(h.registry.records) }

// ListCopyAges omits the copies that have not been complete since they were opened.
func (h *Holder) ListCopyAges(now time.Duration) (ages []protocol.CopyAge) {
	for _, held := range h.copies {
		if held.Copy != nil && held.completeAt != 0 {
			ages = append(ages, protocol.CopyAge{ID: held.id, Age: now - held.completeAt})
		}
	}
	return ages
}

// MeasureDiskBytes returns the size of the copies' records. It does no I/O.
func (h *Holder) MeasureDiskBytes() (total int64) {
	for _, held := range h.copies {
		if held.Copy != nil {
			total += held.records.MeasureUsage().DiskBytes
		}
	}
	return total
}

// ReadChunk is Copy.ReadChunk.
func (h *Holder) ReadChunk(id protocol.CopyID, prefix protocol.LogPosition, maxSize int, done func(chunk []byte, err error)) {
	switch held := h.findCopy(id); {
	case held != nil && held.isBusy:
		done(nil, ErrCopyIsOpening)
	case held == nil || held.Copy == nil:
		done(nil, fmt.Errorf("this node has no intact file=%q", formatFileName(id, recordsSuffix)))
	default:
		held.ReadChunk(prefix, maxSize, done)
	}
}
