package recordlog

import (
	"bytes"
	"slices"

	"github.com/dchest/siphash"

	"github.com/escrowd/escrowd/internal/storage"
)

// Get returns the latest value of key, valid until the next call on the store.
// It reads the disk only if the key's 48-bit hash is in the index. A damaged
// record that might belong to key is storage.ErrCorrupt.
func (s *Store) Get(key string) (value []byte, found bool, err error) {
	if s.isClosed {
		return nil, false, s.err
	}
	for _, offset := range s.findOffsets(key) {
		candidate, err := s.readRecord(offset)
		switch {
		case err != nil:
			return nil, false, err
		case string(candidate.getKey()) == key:
			return candidate.getValue(), true, nil
		case s.hashRecordKey(candidate.getKey()) != s.hashRecordKey(s.lookups[0].key):
			return nil, false, s.newLookupError(offset) // A misdirected write replaced it.
		}
	}
	return nil, false, nil
}

// IsCached reports whether Get can return without waiting for the disk. If not, ReadVersions makes it so.
func (s *Store) IsCached(key string) bool {
	if s.isClosed {
		return true
	}
	offsets := s.findOffsets(key)
	if len(offsets) == 0 {
		return true
	}
	segment, point := s.prepareReadBuffer(offsets[0])
	return segment.content.isCached(s.readBuffer, point.position-storage.ChecksumSize)
}

// lookup is the index's entries for key, as of length, which is 0 if they are not valid.
type lookup struct {
	key     []byte
	offsets []int64
	length  int64
}

// findOffsets moves the lookup of key to lookups[0]. A write calls IsCached and then Get for two keys, and so probes the
// index once for each.
func (s *Store) findOffsets(key string) []int64 {
	latest := &s.lookups[0]
	if string(latest.key) != key {
		s.lookups[0], s.lookups[1] = s.lookups[1], s.lookups[0]
	}
	if latest.length != s.GetLength() || string(latest.key) != key {
		latest.key, latest.length = append(latest.key[:0], key...), s.GetLength()
		latest.offsets = s.index.appendOffsets(latest.offsets[:0], s.hashRecordKey(latest.key))
	}
	return latest.offsets
}

// hashRecordKey puts a leading control character, which marks a record about another key, in the low bits only. The
// entries of one id are then adjacent, and its lookups share one miss of the cache and the TLB.
func (s *Store) hashRecordKey(key []byte) uint64 {
	var prefixBits uint64
	if len(key) > 0 && key[0] < ' ' {
		prefixBits, key = uint64(key[0])+1, key[1:]
	}
	return siphash.Hash(s.options.HashKey[0], s.options.HashKey[1], key)>>(64-hashBitCount) ^ prefixBits
}

// prepareReadBuffer sizes readBuffer for the records between the seek points around offset, and the checksum before them.
func (s *Store) prepareReadBuffer(offset int64) (*recordSegment, seekPoint) {
	segment := s.findSegment(offset)
	points, endPosition := segment.findRange(offset, 0)
	size := storage.ChecksumSize + int(endPosition-points[0].position)
	s.readBuffer = slices.Grow(s.readBuffer[:0], size)[:size]
	return segment, points[0]
}

// readEnclosingRecord returns the verified record or gap that includes offset, in readBuffer.
func (s *Store) readEnclosingRecord(offset int64) (found record, startOffset int64, previousChecksum uint32, err error) {
	segment, point := s.prepareReadBuffer(offset)
	if err := segment.content.readAt(s.readBuffer, point.position-storage.ChecksumSize); err != nil {
		return nil, 0, 0, err
	}
	startOffset = point.offset
	for position := storage.ChecksumSize; ; position, startOffset = position+len(found), startOffset+found.getLength() {
		end := position + getRecordSize(s.readBuffer[position:])
		if end > len(s.readBuffer) {
			break
		}
		if found = s.readBuffer[position:end]; startOffset+found.getLength() > offset {
			// The skipped records are not verified. If their sizes are damaged, no intact record starts at offset.
			isVerified := startOffset == offset ||
				scanRecords(s.readBuffer[storage.ChecksumSize:position], storage.ByteOrder.Uint32(s.readBuffer), func(record) bool { return true }) == position-storage.ChecksumSize
			if previousChecksum = getLastChecksum(s.readBuffer[:position]); isVerified && found.isIntact(previousChecksum) {
				return found, startOffset, previousChecksum, nil
			}
			break
		}
	}
	return nil, 0, 0, s.newLookupError(offset)
}

// newLookupError names the part of a file that a lookup of offset reads.
func (s *Store) newLookupError(offset int64) error {
	segment := s.findSegment(offset)
	points, endPosition := segment.findRange(offset, 0)
	return storage.NewCorruptionError(segment.content.name, "a record is damaged within size=%d bytes from fileOffset=%d", endPosition-points[0].position, points[0].position)
}

// readRecord returns the verified record of an index entry, in readBuffer.
func (s *Store) readRecord(offset int64) (record, error) {
	found, startOffset, _, err := s.readEnclosingRecord(offset)
	if err == nil && (startOffset != offset || found.isGap()) {
		return nil, s.newLookupError(offset)
	}
	return found, err
}

// isSameKey is false if either record is unreadable. That keeps both in the
// index, so a Get that depends on the unreadable one reports the error.
func (s *Store) isSameKey(firstOffset, secondOffset int64) bool {
	first, err := s.readRecord(firstOffset)
	if err != nil {
		return false
	}
	firstKey := bytes.Clone(first.getKey())
	second, err := s.readRecord(secondOffset)
	return err == nil && bytes.Equal(second.getKey(), firstKey)
}
