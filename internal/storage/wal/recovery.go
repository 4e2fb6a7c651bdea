package wal

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// Recovery describes what Open found.
type Recovery struct {
	// FirstSegment is the lowest segment on disk that had not been released, or 0 if there was none.
	FirstSegment uint64
	// TornTail reports that an incomplete last flush was dropped. Corruption of
	// a last flush that the file boundsName does not cover is indistinguishable from that.
	TornTail bool
	// IsTailRestored reports that a torn or damaged frame was replaced by its copy in the file boundsName.
	IsTailRestored bool
	// UnboundedSegment is 0 unless the file boundsName is missing. It is then the last segment in which a flush has
	// completed, which since disk format 4 requires that file.
	UnboundedSegment uint64
	// Corruption wraps ErrCorrupt if records that had been durable are damaged or missing.
	Corruption error
}

// walScanner replays the longest run of intact frames with consecutive
// sequence numbers, and classifies what follows it.
type walScanner struct {
	replay   func(segment uint64, record []byte) error
	recovery Recovery
	bounds   loadedBounds

	segments         []*segment // those that hold replayed frames
	nextSequence     uint64     // 0 until a frame is replayed
	lastFrameSegment uint64
	lastContent      []byte // of the last of segments, up to the end of its replayed frames
}

// scanLog skips the segments below the bounds. They are obsolete, so neither a gap nor damage among them matters.
func (s *walScanner) scanLog(fs disk.FS, numbers []uint64) error {
	bounds, err := readBounds(fs)
	if err != nil && !errors.Is(err, storage.ErrCorrupt) {
		return err
	}
	s.bounds = bounds
	for _, number := range numbers {
		if number < bounds.firstSegment {
			continue
		}
		s.recovery.FirstSegment = cmp.Or(s.recovery.FirstSegment, number)
		if err := s.scanSegment(fs, number); err != nil {
			return err
		}
	}
	s.recovery.Corruption = cmp.Or(s.recovery.Corruption, err, bounds.checkLog(s.recovery.FirstSegment, max(1, s.nextSequence)-1))
	s.recovery.TornTail = s.recovery.TornTail && s.recovery.Corruption == nil
	return nil
}

func (s *walScanner) scanSegment(fs disk.FS, number uint64) error {
	name := formatSegmentName(number)
	var version uint32
	data, err := storage.ReadFile(fs, name)
	if err == nil {
		version, err = storage.DecodeFileHeader(name, storage.WALMagic, data)
	}
	if errors.Is(err, storage.ErrCorrupt) {
		s.recovery.Corruption = cmp.Or(s.recovery.Corruption, err)
	} else if err != nil {
		return err
	}
	if s.recovery.Corruption != nil {
		return nil //nolint:nilerr // Open decides whether corruption is fatal.
	}
	start := findFrameBoundary(data, version, storage.FileHeaderSize)
	end := start
	if !s.recovery.TornTail {
		if end, err = s.replayFrames(number, version, data, start); err != nil {
			return err
		}
	}
	if copied := s.bounds.copiedHeader; s.bounds.copiedFrame != nil && copied.segment == number && copied.sequence == s.nextSequence {
		s.recovery.IsTailRestored, end = true, disk.RoundUpToBlock(end)
		data = overwriteBlocks(data, end, s.bounds.copiedFrame)
		if end, err = s.replayFrames(number, version, data, end); err != nil {
			return err
		}
	}
	if end > start {
		// size=0 keeps the file from being recycled: its header may have an earlier version.
		s.segments, s.lastContent = append(s.segments, &segment{number: number, length: int64(end)}), data[:end]
	}
	s.classifyRemainder(number, data, end)
	return nil
}

// overwriteBlocks writes frame and its padding to data at offset. It extends data if necessary.
func overwriteBlocks(data []byte, offset int, frame []byte) []byte {
	end := offset + disk.RoundUpToBlock(len(frame))
	data = append(data, make([]byte, max(0, end-len(data)))...)
	clear(data[offset+copy(data[offset:], frame) : end])
	return data
}

// findFrameBoundary returns the first offset from minOffset at which a frame of
// the segment data can start, or len(data).
func findFrameBoundary(data []byte, version uint32, minOffset int) int {
	if version == storage.FirstFormatVersion {
		return minOffset
	}
	return min(disk.RoundUpToBlock(minOffset), len(data))
}

// replayFrames returns the frame boundary after the last frame that it replayed.
func (s *walScanner) replayFrames(number uint64, version uint32, data []byte, offset int) (int, error) {
	for {
		header, payload, isValid := decodeFrame(data[offset:], number)
		if !isValid || !s.isNextFrame(header) {
			return offset, nil
		}
		if s.lastFrameSegment == number && s.bounds.content == nil { // Each Open begins a segment, so one process wrote both frames.
			s.recovery.UnboundedSegment = number
		}
		s.nextSequence, s.lastFrameSegment = header.sequence+1, number
		end := offset + frameHeaderSize + len(payload)
		for len(payload) > 0 {
			var record []byte
			if record, payload, isValid = cutRecord(payload); !isValid {
				return 0, storage.NewCorruptionError(formatSegmentName(number), "malformed record in the frame at offset=%d", offset)
			}
			if err := s.replay(number, record); err != nil {
				return 0, err
			}
		}
		offset = findFrameBoundary(data, version, end)
	}
}

// isNextFrame reports whether header continues the log. The log starts in its
// first segment, with any sequence number.
func (s *walScanner) isNextFrame(header frameHeader) bool {
	if s.nextSequence == 0 {
		return header.segment == s.recovery.FirstSegment
	}
	return header.sequence == s.nextSequence
}

// classifyRemainder searches data[end:] for frame headers. A frame is written
// only after its predecessor is durable, so any header other than that of the
// next frame proves that a durable frame was lost.
func (s *walScanner) classifyRemainder(number uint64, data []byte, end int) {
	prefix := storage.ByteOrder.AppendUint64(nil, number)
	for offset := end; ; offset++ {
		distance := bytes.Index(data[offset:], prefix)
		if distance < 0 {
			return
		}
		offset += distance
		header, isValid := decodeFrameHeader(data[offset:], number)
		if !isValid {
			continue
		}
		if offset != end || s.recovery.TornTail || !s.isNextFrame(header) {
			s.recovery.TornTail = false
			s.recovery.Corruption = storage.NewCorruptionError(formatSegmentName(number),
				"a frame before the one with sequence=%d at offset=%d is damaged or missing", header.sequence, offset)
			return
		}
		s.recovery.TornTail = true
	}
}

// truncateLog makes the replayed frames durable and erases everything after
// them, so that no later append can make a stale frame part of the log. It
// quarantines what follows damage.
func (s *walScanner) truncateLog(fs disk.FS, numbers []uint64) error {
	if len(numbers) > 0 && numbers[0] < s.bounds.firstSegment {
		// The bounds may be readable without being durable, and their predecessor requires that segment.
		if err := replaceBoundsFile(fs, s.bounds.content); err != nil {
			return err
		}
	}
	if s.recovery.Corruption == nil {
		return s.eraseRemainder(fs, numbers, storage.RemoveDurably)
	}
	// The copy comes first, because without the later segments the damage may look like a torn tail.
	if len(s.segments) > 0 {
		if err := storage.CopyToQuarantine(fs, s.getLastName()); err != nil {
			return err
		}
	}
	if err := s.eraseRemainder(fs, numbers, func(fs disk.FS, name string) error { return storage.QuarantineFiles(fs, name) }); err != nil {
		return err
	}
	return storage.IgnoreNotExist(storage.RemoveDurably(fs, boundsName))
}

func (s *walScanner) getLastName() string {
	return formatSegmentName(s.segments[len(s.segments)-1].number)
}

func (s *walScanner) eraseRemainder(fs disk.FS, numbers []uint64, removeSegment func(disk.FS, string) error) error {
	// Durable removals in descending order leave a prefix of the log after a crash.
	for _, number := range slices.Backward(numbers) {
		if slices.ContainsFunc(s.segments, func(replayed *segment) bool { return replayed.number == number }) {
			continue
		}
		if err := removeSegment(fs, formatSegmentName(number)); err != nil {
			return err
		}
	}
	if len(s.segments) == 0 {
		return nil
	}
	// After a failed sync the last frame can be readable from clean pages without
	// being on disk. It may equally have been acknowledged, so it is written to a copy.
	return storage.ReplaceFile(fs, s.getLastName(), temporarySegmentName, func(file disk.File) error {
		return storage.WriteBulk(file, s.lastContent, 0)
	})
}

// CopyToQuarantine preserves the replayed records, for a caller that could not use all of them. It blocks, and must
// directly follow Open.
func (w *WAL) CopyToQuarantine() error {
	for _, replayed := range w.segments[:len(w.segments)-1] {
		if err := storage.CopyToQuarantine(w.fs, formatSegmentName(replayed.number)); err != nil {
			return err
		}
	}
	return nil
}
