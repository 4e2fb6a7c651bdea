package wal

import (
	"slices"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

// A flush is complete once its frame is durable and the file boundsName requires it, which lets Open tell damage
// from a torn write. Bounds must not require a frame that a power loss can still tear, unless they hold a copy of it.
// So a flush writes its frame and a slot with the copy concurrently, or else the frame and then a slot without one.

// boundsFile is the state of the file boundsName. A WAL first writes it after its first frame, so that an earlier
// build, which would not maintain it, never runs beside it. That write replaces the file, because what an earlier
// process wrote to it may be readable without being durable.
type boundsFile struct {
	saved         walBounds // zero until the first write; covers a copied frame
	nextSlotIndex int
	buffer        []byte
	file          disk.File // stays open, so that no flush waits for a free descriptor
}

func (b *boundsFile) closeFile() error { return closeOnce(&b.file) }

// prepareWrite returns the write of the next slot, whose data is valid until the next call.
func (b *boundsFile) prepareWrite(bounds walBounds, nextFrame []byte) disk.Write {
	if size := boundsSize + len(nextFrame); size > len(b.buffer) {
		b.buffer = disk.AllocateBlocks(size)
	}
	offset := int64(b.nextSlotIndex * slotSize)
	b.nextSlotIndex = (b.nextSlotIndex + 1) % slotCount
	return disk.Write{File: b.file, Data: bounds.encodeSlot(b.buffer, nextFrame), Offset: offset}
}

func (w *WAL) getDurableBounds() walBounds {
	firstIndex := slices.IndexFunc(w.segments, func(retained *segment) bool { return retained.number >= w.getRemovalLimit() })
	return walBounds{firstSegment: w.segments[firstIndex].number, lastSequence: w.durableSequence}
}

// startWrite submits the oldest batch if a flush is waiting for it, or else the bounds if segments have been released.
func (w *WAL) startWrite() {
	switch {
	case w.isWriting:
	case slices.ContainsFunc(w.batches, func(b *batch) bool { return len(b.callbacks) > 0 }):
		w.startBatchWrite()
	case w.err == nil && w.durableSequence > 0 && w.getDurableBounds() != w.bounds.saved:
		w.isWriting = true
		w.writeBounds(&batch{})
	}
}

func (w *WAL) startBatchWrite() {
	oldest := w.batches[0]
	hasFrame, target := w.err == nil && oldest.hasFrame(), w.findSegment(oldest.segment)
	if hasFrame && target == nil {
		return // The completion of its preparation calls startWrite again.
	}
	w.batches = slices.Delete(w.batches, 0, 1)
	w.isWriting = true
	if hasFrame {
		w.writeFrame(oldest, target)
	} else {
		w.executor.Submit(func() error { return nil }, func(err error) {
			w.recordError(err)
			w.completeBatch(oldest)
		})
	}
}

func (w *WAL) writeFrame(written *batch, target *segment) {
	frame := disk.Write{File: target.file, Data: written.sealFrame(w.nextSequence), Offset: target.length}
	w.nextSequence++
	w.reserveFrame(target, int64(len(frame.Data)))
	frameSize := frameHeaderSize + len(written.payload)
	if w.bounds.file == nil || frameSize > maxCopiedFrameSize {
		disk.SubmitWrites(w.executor, func(err error) {
			if w.finishFrameWrite(written, err); w.err == nil {
				w.writeBounds(written)
			} else {
				w.completeBatch(written)
			}
		}, frame)
		return
	}
	bounds := w.getDurableBounds()
	disk.SubmitWrites(w.executor, func(err error) {
		w.finishFrameWrite(written, err)
		w.finishBoundsWrite(written, walBounds{bounds.firstSegment, w.durableSequence}, nil)
	}, frame, w.bounds.prepareWrite(bounds, frame.Data[:frameSize]))
}

func (w *WAL) reserveFrame(target *segment, frameSize int64) {
	target.length += frameSize
	w.writtenSize += frameSize
	if target.number >= w.removalLimit {
		w.retainedSize += frameSize
	}
	// Rotate before a similar frame would extend the file. If the next segment is
	// not ready, extending this one is faster than waiting for it.
	if target.number == w.appendSegment && target.length+2*frameSize > target.size && w.findSegment(target.number+1) != nil {
		w.Rotate()
	}
}

func (w *WAL) finishFrameWrite(written *batch, err error) {
	if w.recordError(err); w.err != nil {
		return
	}
	w.durableSequence = w.nextSequence - 1
	w.syncCount++
	if written.segment != w.durableSegment {
		w.durableSegment = written.segment
		for _, earlier := range w.segments {
			if earlier.number < written.segment {
				w.recordError(earlier.closeFile())
			}
		}
		w.maintainSegments()
	} else if w.getFillTarget() > w.filling.filledSize {
		w.maintainSegments()
	}
}

// writeBounds saves bounds without a copy, and then completes waiting.
func (w *WAL) writeBounds(waiting *batch) {
	bounds := w.getDurableBounds()
	if w.bounds.file != nil {
		disk.SubmitWrites(w.executor, func(err error) { w.finishBoundsWrite(waiting, bounds, err) }, w.bounds.prepareWrite(bounds, nil))
		return
	}
	var file disk.File
	w.executor.Submit(func() (err error) {
		if err = replaceBoundsFile(w.fs, bounds.encodeFile()); err == nil {
			file, err = w.fs.OpenDirectFile(boundsName)
		}
		return err
	}, func(err error) {
		if err == nil {
			w.bounds.file = file
		}
		w.finishBoundsWrite(waiting, bounds, err)
	})
}

func (w *WAL) finishBoundsWrite(waiting *batch, written walBounds, err error) {
	if w.recordError(err); w.err == nil {
		hasReleasedSegments := written.firstSegment != w.bounds.saved.firstSegment
		if w.bounds.saved = written; hasReleasedSegments {
			w.maintainSegments()
		}
		if waiting.hasFrame() {
			w.syncCount++
		}
	} else {
		w.recordError(w.bounds.closeFile()) // It may have been opened after Close.
	}
	w.completeBatch(waiting)
}

func (w *WAL) completeBatch(written *batch) {
	// isWriting is still set, so flushes made by the callbacks share one write.
	for _, done := range written.callbacks {
		done(w.err)
	}
	if cap(written.payload) <= maxRetainedBufferSize && len(w.spareBatches) < maxSpareBatchCount {
		clear(written.callbacks)
		written.payload, written.callbacks = written.payload[:0], written.callbacks[:0]
		w.spareBatches = append(w.spareBatches, written)
	}
	w.isWriting = false
	w.startWrite()
}
