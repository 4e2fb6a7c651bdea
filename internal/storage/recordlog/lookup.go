package recordlog

import (
	"bytes"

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
		case s.hashRecordKey(candidate.getKey()) != s.lookup.hash:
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
	return len(offsets) == 0 || s.ranges.findRange(s.findSegment(offsets[0]), offsets[0]).tryRead()
}

// lookup is the index's entries for the keys that share baseKey, as of length, which is 0 if they are not valid.
type lookup struct {
	baseKey  []byte
	baseHash uint64
	entries  []indexEntry
	length   int64
	// hash and offsets are those of the last key.
	hash    uint64
	offsets []int64
}

// findOffsets returns the offsets under the hash of key, highest first. A write calls IsCached and then Get for its id and
// for a record about that id, which together probe the index once.
func (s *Store) findOffsets(key string) []int64 {
	baseKey, kind := SplitKey(key)
	latest := s.findEntries(baseKey)
	latest.hash, latest.offsets = latest.baseHash^kind, latest.offsets[:0]
	for _, entry := range latest.entries {
		if entry.hash == latest.hash {
			latest.offsets = append(latest.offsets, entry.offset)
		}
	}
	return latest.offsets
}

// GetKinds returns a bit for each kind of SplitKey that may have a record about baseKey.
func (s *Store) GetKinds(baseKey string) (kinds uint32) {
	if s.isClosed {
		return ^uint32(0) // Get reports the error.
	}
	latest := s.findEntries(baseKey)
	for _, entry := range latest.entries {
		kinds |= 1 << (entry.hash ^ latest.baseHash)
	}
	return kinds
}

func (s *Store) findEntries(baseKey string) *lookup {
	latest := &s.lookup
	if latest.length != s.GetLength() || string(latest.baseKey) != baseKey {
		latest.baseKey, latest.length = append(latest.baseKey[:0], baseKey...), s.GetLength()
		latest.baseHash = s.hashBaseKey(latest.baseKey)
		latest.entries = s.index.appendEntries(latest.entries[:0], latest.baseHash&^maxKeyKind, latest.baseHash|maxKeyKind)
	}
	return latest
}

// maxKeyKind is the last control character.
const maxKeyKind = ' ' - 1

// SplitKey removes a leading control character, which marks a record about another key, and returns it as kind.
func SplitKey[Key string | []byte](key Key) (baseKey Key, kind uint64) {
	if len(key) > 0 && key[0] > 0 && key[0] <= maxKeyKind {
		return key[1:], uint64(key[0])
	}
	return key, 0
}

// hashRecordKey keeps the entries of one base key adjacent, so that their lookups share one miss of the cache and the TLB.
func (s *Store) hashRecordKey(key []byte) uint64 {
	baseKey, kind := SplitKey(key)
	return s.hashBaseKey(baseKey) ^ kind
}

func (s *Store) hashBaseKey(baseKey []byte) uint64 {
	return siphash.Hash(s.options.HashKey[0], s.options.HashKey[1], baseKey) >> (64 - hashBitCount)
}

// readEnclosingRecord returns the verified record or gap that includes offset. It is valid until the next read.
func (s *Store) readEnclosingRecord(offset int64) (found record, startOffset int64, previousChecksum uint32, err error) {
	cached := s.ranges.findRange(s.findSegment(offset), offset)
	if err := cached.read(); err != nil {
		return nil, 0, 0, err
	}
	data := cached.data
	startOffset = cached.start.offset
	for position := storage.ChecksumSize; ; position, startOffset = position+len(found), startOffset+found.getLength() {
		end := position + getRecordSize(data[position:])
		if end > len(data) {
			break
		}
		if found = data[position:end]; startOffset+found.getLength() > offset {
			// The skipped records are not verified. If their sizes are damaged, no intact record starts at offset.
			isVerified := startOffset == offset ||
				scanRecords(data[storage.ChecksumSize:position], storage.ByteOrder.Uint32(data), func(record) bool { return true }) == position-storage.ChecksumSize
			if previousChecksum = getLastChecksum(data[:position]); isVerified && found.isIntact(previousChecksum) {
				return found, startOffset, previousChecksum, nil
			}
			break
		}
	}
	cached.isFilled = false
	return nil, 0, 0, s.newLookupError(offset)
}

// newLookupError names the part of a file that a lookup of offset reads.
func (s *Store) newLookupError(offset int64) error {
	segment := s.findSegment(offset)
	points, endPosition := segment.findRange(offset, 0)
	return storage.NewCorruptionError(segment.content.name, "a record is damaged within size=%d bytes from fileOffset=%d", endPosition-points[0].position, points[0].position)
}

// readRecord returns the verified record of an index entry.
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
