// Package wal is a node's write-ahead log. It is deterministic given a disk.FS and a disk.Executor. Methods of WAL,
// and their callbacks, run on the caller's event loop.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

const (
	defaultSegmentSize = 8 << 20
	// maxSpareBatchCount covers the batch that is being written and the open one.
	maxSpareBatchCount = 2
)

// Options configures Open.
type Options struct {
	// SegmentSize is the size in bytes that segments grow to. 0 means 8 MiB.
	SegmentSize int
	// KeepValidPrefix quarantines everything from the first damaged frame onward and
	// sets Recovery.Corruption, for a caller that can recover the rest from
	// peers. Without it, Open returns ErrCorrupt and changes no file.
	KeepValidPrefix bool
	// MustExist makes a directory without segments count as damaged.
	MustExist bool
	// BeforeDroppingDamage, if it is set, runs before KeepValidPrefix changes any
	// file. Its error fails Open.
	BeforeDroppingDamage func() error
}

// WAL is a segmented write-ahead log with group commit. The records of one
// write are atomic. After any I/O error, every Flush fails.
type WAL struct {
	fs          disk.FS
	executor    disk.Executor
	segmentSize int64

	segments       []*segment // ascending, including those prepared for the future
	appendSegment  uint64     // receives the next record
	hasAppended    bool       // appendSegment has received a record
	durableSegment uint64     // holds the last durable frame
	removalLimit   uint64
	isMaintaining  bool
	isSpaceLow     bool
	// allocationLimit bounds the size of a new segment, unless it is 0.
	allocationLimit int64

	filling          segmentFill
	requestedSegment uint64 // the one that PrepareRotation is waiting for, or 0

	batches      []*batch // unwritten, oldest first; only the last accepts records
	spareBatches []*batch
	nextSequence uint64
	isWriting    bool

	durableSequence uint64 // of the last frame that this WAL has written, or 0
	// replayedSequence is that of the last frame that Open has found, or 0.
	replayedSequence uint64
	bounds           boundsFile

	writtenSize  int64
	retainedSize int64 // caches computeRetainedSize
	syncCount    uint64
	err          error
}

// Open calls replay for every record in order, with a slice that is valid
// only during the call, and starts a new segment. It blocks. The replayed
// records are durable once it returns, and must be discarded if it fails.
func Open(fs disk.FS, executor disk.Executor, options Options, replay func(segment uint64, record []byte) error) (*WAL, Recovery, error) {
	numbers, err := listSegments(fs)
	if err != nil {
		return nil, Recovery{}, err
	}
	scanner := walScanner{replay: replay}
	w := &WAL{
		fs:            fs,
		executor:      executor,
		segmentSize:   int64(disk.RoundUpToBlock(cmp.Or(options.SegmentSize, defaultSegmentSize))),
		appendSegment: 1,
	}
	if len(numbers) > 0 {
		w.appendSegment = numbers[len(numbers)-1] + 1
	}
	if err := scanner.scanLog(fs, numbers); err != nil {
		return nil, Recovery{}, err
	}
	if options.MustExist && len(numbers) == 0 {
		scanner.recovery.Corruption = fmt.Errorf("%w: every write-ahead log segment is missing", storage.ErrCorrupt)
	}
	if scanner.recovery.Corruption != nil && !options.KeepValidPrefix {
		return nil, Recovery{}, scanner.recovery.Corruption
	}
	if scanner.recovery.Corruption != nil && options.BeforeDroppingDamage != nil {
		if err := options.BeforeDroppingDamage(); err != nil {
			return nil, Recovery{}, err
		}
	}
	// Creating the new segment before removing any keeps numbers from being reused.
	current := &segment{number: w.appendSegment, size: min(w.segmentSize, initialSegmentSize)}
	if err := current.fillRange(fs, 0, current.size); err != nil {
		return nil, Recovery{}, err
	}
	if err := scanner.truncateLog(fs, numbers); err != nil {
		return nil, Recovery{}, errors.Join(err, current.closeFile())
	}
	for _, replayed := range scanner.segments {
		w.durableSegment = replayed.number
	}
	w.segments = append(slices.Clip(scanner.segments), current)
	w.nextSequence = max(1, scanner.nextSequence)
	w.replayedSequence = w.nextSequence - 1
	w.retainedSize = w.computeRetainedSize()
	w.maintainSegments()
	return w, scanner.recovery, nil
}

// GetDurableSequence returns the number of the last durable frame. Only damage or a restore lowers it.
func (w *WAL) GetDurableSequence() uint64 { return max(w.replayedSequence, w.durableSequence) }

// Append copies record into the log's buffer.
func (w *WAL) Append(record []byte) {
	w.getOpenBatch().addRecord(record)
	w.hasAppended = true
}

// Flush calls done once all records appended so far are durable. Callbacks run
// in the order of the calls, and never from within Flush. Calls made during a
// write share the next one.
func (w *WAL) Flush(done func(error)) {
	open := w.getOpenBatch()
	open.callbacks = append(open.callbacks, done)
	w.startWrite()
}

// GetSegment returns the segment that the next appended record goes to. The
// number increases when a segment is full, on Rotate and on Open. Once a
// record in segment n is durable, the number never falls below n again.
func (w *WAL) GetSegment() uint64 { return w.appendSegment }

// PrepareRotation reports whether the next segment is ready, so that no flush would
// wait for it after Rotate. If not, it completes that segment in the background.
func (w *WAL) PrepareRotation() bool {
	// The number is kept, so that a log that fills each segment at once cannot starve the caller.
	w.requestedSegment = cmp.Or(w.requestedSegment, w.appendSegment+1)
	if w.segments[len(w.segments)-1].number < w.requestedSegment {
		w.maintainSegments()
		return false
	}
	w.requestedSegment = 0
	return true
}

// GetRotationSize returns the bytes that PrepareRotation would still allocate.
func (w *WAL) GetRotationSize() int64 {
	if w.segments[len(w.segments)-1].number >= cmp.Or(w.requestedSegment, w.appendSegment+1) {
		return 0
	}
	return w.getNextSegmentSize() - w.filling.filledSize
}

// Rotate ensures that GetSegment holds no record appended so far.
func (w *WAL) Rotate() {
	// Recovery relies on the log having no empty segment before a used one.
	if w.hasAppended {
		w.appendSegment, w.hasAppended = w.appendSegment+1, false
		w.maintainSegments()
	}
}

// RemoveSegmentsBefore releases the segments below number in the background,
// oldest first, so a later Open may still replay some of them. The segment
// of the last durable record is kept until a later segment has one.
func (w *WAL) RemoveSegmentsBefore(number uint64) {
	w.removalLimit = max(w.removalLimit, number)
	w.retainedSize = w.computeRetainedSize()
	w.startWrite()
	w.maintainSegments()
}

// SetLowSpace makes the log keep only one spare segment while isLow is set, and remove the others in the background.
func (w *WAL) SetLowSpace(isLow bool) {
	if w.isSpaceLow != isLow {
		w.isSpaceLow = isLow
		w.maintainSegments()
	}
}

// LimitAllocation bounds the size of the segments that the log allocates from now on.
func (w *WAL) LimitAllocation(sizeBytes int64) {
	w.allocationLimit = max(minSegmentSize, sizeBytes/disk.BlockSize*disk.BlockSize)
}

// getRemovalLimit keeps the segment of the last durable frame, to anchor the sequence numbers.
func (w *WAL) getRemovalLimit() uint64 { return min(w.removalLimit, w.durableSegment) }

// GetSize returns the size of the frames, with their padding, in segments that have not been released.
func (w *WAL) GetSize() int64 { return w.retainedSize }

func (w *WAL) computeRetainedSize() (size int64) {
	for _, retained := range w.segments {
		if retained.number >= w.removalLimit {
			size += max(0, retained.length-firstFrameOffset)
		}
	}
	return size
}

// GetSyncCount returns the number of completed writes that flushes have waited for.
func (w *WAL) GetSyncCount() uint64 { return w.syncCount }

// Close closes the files without flushing. Outstanding flushes fail.
func (w *WAL) Close() (err error) {
	w.recordError(storage.ErrClosed)
	for _, open := range w.segments {
		err = errors.Join(err, open.closeFile())
	}
	return errors.Join(err, w.bounds.closeFile())
}

func (w *WAL) recordError(err error) {
	if w.err == nil && err != nil {
		w.err = fmt.Errorf("write-ahead log: %w", err)
	}
}

func (w *WAL) getOpenBatch() *batch {
	if count := len(w.batches); count > 0 && w.batches[count-1].segment == w.appendSegment {
		return w.batches[count-1]
	}
	var open *batch
	if lastIndex := len(w.spareBatches) - 1; lastIndex >= 0 {
		open, w.spareBatches = w.spareBatches[lastIndex], w.spareBatches[:lastIndex]
	} else {
		open = &batch{}
	}
	open.segment = w.appendSegment
	w.batches = append(w.batches, open)
	return open
}
