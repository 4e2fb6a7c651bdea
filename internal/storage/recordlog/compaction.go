package recordlog

import (
	"cmp"
	"errors"
	"slices"
	"syscall"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

const (
	// compactionStepSize keeps a step's work on the index, which runs on the event loop, well under a millisecond.
	compactionStepSize = 256 << 10
	// A file of SegmentSize is freed in truncationStepCount steps. One step would stall the disk, and with it the WAL.
	truncationStepCount = 64
	// Adjacent segments below SegmentSize/smallSegmentDivisor are merged, so that their number stays bounded.
	smallSegmentDivisor = 16
	// summarySizeDivisor bounds the memory of a summary by the size of its segment.
	summarySizeDivisor = 128
)

// Filter selects the records that no reader will ever need. It runs off the event loop, one call at a time.
type Filter interface {
	IsObsolete(key, value []byte) bool
	// TakeSummary describes why the records since its previous call were kept.
	TakeSummary() []byte
	// IsSummaryCurrent reports whether this filter would keep all the records of an earlier filter's summary.
	IsSummaryCurrent(summary []byte) bool
}

// Compaction replaces the obsolete records of a store with gaps. It first finds the segments that have any. It then
// copies each run of those to a new file, whose name states the offsets that it covers. The rename to that name is
// the only commit point: recovery prefers the new file, and removes whatever it covers.
type Compaction struct {
	store      *Store
	generation uint64
	filter     Filter
	// uninspected and inputs are the segments that remain for the first and the second phase.
	uninspected, inputs []*recordSegment
	// hasObsoleteRecords holds the result of the first phase.
	hasObsoleteRecords map[*recordSegment]bool
	// offset is where the next step of the current phase reads.
	offset int64
	output *segmentWriter
	// outputInputs is inputs as of the start of output.
	outputInputs []*recordSegment
	// spaceErr is set once a segment has been skipped for lack of space.
	spaceErr error
	// replaced holds the segments whose files are unlinked, and still take space.
	replaced []*recordSegment
}

// StartCompaction prepares a compaction of the segments that end at or before durableLength. No later open of
// the store may have a lower DurableLength, other than 0. Only one Compaction may be in use at a time.
func (s *Store) StartCompaction(generation uint64, durableLength int64, filter Filter) *Compaction {
	count := slices.IndexFunc(s.segments, func(segment *recordSegment) bool { return !segment.isSealed || segment.endOffset > durableLength })
	segments := slices.Clone(s.segments[:count])
	return &Compaction{
		store: s, generation: generation, filter: filter,
		uninspected: segments, inputs: segments, hasObsoleteRecords: map[*recordSegment]bool{},
	}
}

// GetCompactedGeneration returns the generation of the last Compaction that finished, or 0. It survives a restart.
func (s *Store) GetCompactedGeneration() uint64 { return s.compactedGeneration }

// RunStep does a bounded part of the work, and calls done, perhaps at once. An error ends the compaction; one in
// writing the new file, such as a full disk, leaves the store usable. Get may miss an obsolete record from the first step on.
func (c *Compaction) RunStep(done func(isFinished bool, err error)) {
	finishStep := func(err error) {
		for ; err != nil && len(c.replaced) > 0; c.replaced = c.replaced[1:] {
			c.store.releaseSegment(c.replaced[0])
		}
		if err != nil && c.output != nil {
			c.store.executor.Submit(c.output.discard, func(error) { done(false, c.skipFailedInput(err)) })
			return
		}
		done(false, err)
	}
	switch {
	case c.store.err != nil:
		finishStep(c.store.err)
	case len(c.uninspected) > 0:
		c.inspectRange(finishStep)
	case len(c.replaced) > 0:
		c.shrinkReplacedFile(finishStep)
	case c.isOutputComplete():
		c.commitOutput(finishStep)
	case len(c.inputs) > 0:
		c.copyRange(finishStep)
	case c.store.index.shrinkTable():
		finishStep(nil)
	case c.spaceErr != nil:
		finishStep(c.spaceErr)
	default:
		c.saveGeneration(func(err error) { done(err == nil, err) })
	}
}

// skipFailedInput returns err unless the output lacked space. The other segments may then still fit, and free some.
func (c *Compaction) skipFailedInput(err error) error {
	if !errors.Is(err, syscall.ENOSPC) || c.store.err != nil {
		return err
	}
	failed := c.store.findSegment(c.offset - 1)
	c.inputs = slices.DeleteFunc(c.outputInputs, func(segment *recordSegment) bool { return segment == failed })
	c.output, c.spaceErr = nil, err
	return nil
}

func (c *Compaction) inspectRange(done func(error)) {
	segment, reader, isFound := c.uninspected[0], c.store.openRange(c.offset, compactionStepSize), false
	c.store.submitWork(func() error {
		if segment.hasSummary {
			c.offset, isFound = segment.endOffset, !c.filter.IsSummaryCurrent(segment.summary)
			return nil
		}
		err := reader.scan(c.offset, func(offset int64, _ uint32, current record) bool {
			c.offset, isFound = offset+current.getLength(), current.isData() && c.filter.IsObsolete(current.getKey(), current.getValue())
			return !isFound
		})
		if isFound {
			c.filter.TakeSummary()
		} else if err == nil && c.offset == segment.endOffset {
			c.saveSummary(segment, reader.content.getSize())
		}
		return err
	}, func(err error) {
		if isFound || c.offset == segment.endOffset {
			c.hasObsoleteRecords[segment], c.offset = isFound, segment.endOffset
			if c.uninspected = c.uninspected[1:]; len(c.uninspected) == 0 {
				c.selectInputs()
			}
		}
		done(err)
	}, reader)
}

// saveSummary lets later compactions skip the segment without reading it.
func (c *Compaction) saveSummary(segment *recordSegment, size int64) {
	if summary := c.filter.TakeSummary(); int64(len(summary)) <= size/summarySizeDivisor {
		segment.summary, segment.hasSummary = summary, true
	}
}

func (c *Compaction) selectInputs() {
	segments := c.inputs
	isCandidate := func(index int) bool {
		return index >= 0 && index < len(segments) &&
			(c.hasObsoleteRecords[segments[index]] || segments[index].content.getSize() < c.store.options.SegmentSize/smallSegmentDivisor)
	}
	c.inputs, c.offset = nil, 0
	for index, segment := range segments {
		if c.hasObsoleteRecords[segment] || isCandidate(index) && (isCandidate(index-1) || isCandidate(index+1)) {
			c.inputs = append(c.inputs, segment)
		}
	}
}

// isOutputComplete holds at the end of an input, if the next one is not adjacent or the output is large enough.
func (c *Compaction) isOutputComplete() bool {
	return c.output != nil && (len(c.inputs) == 0 || c.inputs[0].startOffset > c.offset ||
		c.inputs[0].startOffset == c.offset && c.output.getSize() >= c.store.options.SegmentSize/2)
}

func (c *Compaction) copyRange(done func(error)) {
	s := c.store
	if c.output == nil {
		c.offset, c.outputInputs = c.inputs[0].startOffset, c.inputs
		c.output = &segmentWriter{segment: s.newSegment(s.files.name+outputSuffix, c.offset)}
	}
	reader := s.openRange(c.offset, compactionStepSize)
	var dropped []indexEntry
	s.submitWork(func() error {
		err := reader.scan(c.offset, func(offset int64, previousChecksum uint32, current record) bool {
			isDropped := current.isData() && c.filter.IsObsolete(current.getKey(), current.getValue())
			if isDropped {
				dropped = append(dropped, indexEntry{s.hashRecordKey(current.getKey()), offset})
			}
			c.output.addRecord(previousChecksum, current, isDropped || current.isGap())
			c.offset = offset + current.getLength()
			return true
		})
		return errors.Join(err, c.output.flush(storage.MaxBulkWriteSize))
	}, func(err error) {
		if err == nil {
			s.index.removeEntries(dropped)
			s.lookup.length = 0
			if c.offset == c.inputs[0].endOffset {
				c.inputs = c.inputs[1:]
			}
		}
		done(err)
	}, reader)
}

func (c *Compaction) commitOutput(done func(error)) {
	s, output := c.store, c.output
	first := slices.Index(s.segments, s.findSegment(output.segment.startOffset))
	replaced := slices.Clone(s.segments[first : slices.Index(s.segments, s.findSegment(c.offset-1))+1])
	var replacedNames []string
	for _, segment := range replaced {
		replacedNames = append(replacedNames, segment.listFileNames()...)
	}
	var commitErr error
	s.submitWork(func() error {
		output.endGap()
		if err := output.flush(1); err != nil {
			return err
		}
		c.saveSummary(output.segment, output.getSize())
		commitErr = output.commit(replacedNames)
		return commitErr
	}, func(err error) {
		// Only recovery can tell whether a failed rename has taken effect.
		if s.err = cmp.Or(s.err, commitErr); err == nil {
			s.segments, c.output = slices.Replace(s.segments, first, first+len(replaced), output.segment), nil
			c.replaced, s.ranges = replaced, nil
		}
		done(err)
	})
}

// shrinkReplacedFile leaves a file that is still being read to its last reader.
func (c *Compaction) shrinkReplacedFile(done func(error)) {
	segment, stepSize := c.replaced[0], max(disk.BlockSize, c.store.options.SegmentSize/truncationStepCount)
	if segment.referenceCount > 1 || segment.content.durableSize <= stepSize {
		c.store.releaseSegment(segment)
		c.replaced = c.replaced[1:]
		done(nil)
		return
	}
	segment.content.durableSize -= stepSize
	file, size := segment.content.file, segment.content.durableSize
	c.store.submitWork(func() error { return errors.Join(file.Truncate(size), file.Sync()) }, done)
}

func (c *Compaction) saveGeneration(done func(error)) {
	files := c.store.files
	c.store.submitWork(func() error {
		return files.changeNames(func() error {
			return storage.WriteAtomicFile(files.fs, files.name+generationSuffix, storage.ByteOrder.AppendUint64(nil, c.generation))
		})
	}, func(err error) {
		if err == nil {
			c.store.compactedGeneration = c.generation
		}
		done(err)
	})
}
