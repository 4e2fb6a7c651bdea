package shard

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// A batch is a sequence of operations, each encoded as: kind (1 byte), key size and value size
// (unsigned varints), key, value.
type operationKind byte

const (
	operationPutRow    operationKind = 1
	operationDeleteRow operationKind = 2
	operationPutRecord operationKind = 3
	// operationAppendChunk has no key: see inheritance.go.
	operationAppendChunk operationKind = 4
)

func appendOperation(data []byte, kind operationKind, key string, value []byte) []byte {
	data = append(data, byte(kind))
	data = binary.AppendUvarint(data, uint64(len(key)))
	data = binary.AppendUvarint(data, uint64(len(value)))
	return append(append(data, key...), value...)
}

func getOperationSize(keySize, valueSize int) int {
	return 1 + protowire.SizeBytes(keySize) + protowire.SizeBytes(valueSize)
}

// decodeOperation splits the first operation off data, which is not empty. It returns kind 0 if that
// operation is malformed.
func decodeOperation(data []byte) (kind operationKind, key, value, remainder []byte) {
	kind, data = operationKind(data[0]), data[1:]
	keySize, keySizeWidth := binary.Uvarint(data)
	if keySizeWidth <= 0 || kind > operationAppendChunk {
		return 0, nil, nil, nil
	}
	valueSize, valueSizeWidth := binary.Uvarint(data[keySizeWidth:])
	if valueSizeWidth <= 0 {
		return 0, nil, nil, nil
	}
	data = data[keySizeWidth+valueSizeWidth:]
	if keySize > uint64(len(data)) || valueSize > uint64(len(data))-keySize {
		return 0, nil, nil, nil
	}
	end := keySize + valueSize
	return kind, data[:keySize], data[keySize:end:end], data[end:]
}

// rangeOperations visits the operations in data up to the first error.
func rangeOperations(data []byte, visit func(kind operationKind, key, value []byte) error) error {
	for remainder := data; len(remainder) > 0; {
		kind, key, value, next := decodeOperation(remainder)
		if kind == 0 {
			return fmt.Errorf("batch of size=%d has a malformed operation at offset=%d", len(data), len(data)-len(remainder))
		}
		if err := visit(kind, key, value); err != nil {
			return err
		}
		remainder = next
	}
	return nil
}

// batch is a leader's uncommitted batch, indexed so that the leader can read its own records.
type batch struct {
	data []byte
	// slots is a hash table with linear probing, of the last put of each key. Its length is a power of two. A grant
	// probes every uncommitted batch twice, for which a map took 7% of a busy event loop.
	slots      []recordSlot
	keyCount   int
	proposedAt time.Duration
}

// recordSlot is empty if position is 0.
type recordSlot struct {
	hash uint32
	// position is the offset of the operation, plus one.
	position uint32
}

// slotsPerKey keeps most probes for an absent key to one slot.
const slotsPerKey, minSlotCount = 4, 16

const kindShift = 24

// batchHashSeed is random, so that callers cannot choose colliding ids. No result depends on it.
var batchHashSeed = maphash.MakeSeed()

// hashBatchKey gives the records about one id the same first slot, and so one cache miss.
func hashBatchKey(key string) uint32 {
	baseKey, kind := recordlog.SplitKey(key)
	return uint32(maphash.String(batchHashSeed, baseKey) + kind<<kindShift)
}

func newBatch() *batch { return &batch{slots: make([]recordSlot, minSlotCount)} }

func (b *batch) putRecord(key string, value []byte) {
	hash := hashBatchKey(key)
	slot, _, found := b.findRecord(hash, key)
	*slot = recordSlot{hash, uint32(len(b.data)) + 1}
	b.data = appendOperation(b.data, operationPutRecord, key, value)
	if found {
		return
	}
	if b.keyCount++; b.keyCount*slotsPerKey > len(b.slots) {
		b.doubleSlots()
	}
}

func (b *batch) doubleSlots() {
	doubled := make([]recordSlot, 2*len(b.slots))
	mask := uint32(len(doubled) - 1)
	for _, slot := range b.slots {
		if slot.position != 0 {
			index := slot.hash & mask
			for doubled[index].position != 0 {
				index = (index + 1) & mask
			}
			doubled[index] = slot
		}
	}
	b.slots = doubled
}

// putDigest appends a record of the batch's hash. Only the record log tells two histories of a shard apart, and one that
// lacks a change to the rows, such as a transfer of rights, is as wrong as one that lacks a record.
func (b *batch) putDigest() {
	var digest [4]byte
	binary.LittleEndian.PutUint32(digest[:], uint32(xxhash.Sum64(b.data)))
	b.data = appendOperation(b.data, operationPutRecord, recordlog.DigestKey, digest[:])
}

// findRecord returns the slot of key, or the empty one where it belongs.
func (b *batch) findRecord(hash uint32, key string) (slot *recordSlot, value []byte, found bool) {
	mask := uint32(len(b.slots) - 1)
	for index := hash & mask; ; index = (index + 1) & mask {
		if slot = &b.slots[index]; slot.position == 0 {
			return slot, nil, false
		} else if slot.hash != hash {
			continue
		}
		if _, storedKey, value, _ := decodeOperation(b.data[slot.position-1:]); string(storedKey) == key {
			return slot, value, true
		}
	}
}

func (b *batch) reset() {
	if len(b.slots) > max(minSlotCount, 8*slotsPerKey*b.keyCount) { // After a burst, small batches clear small tables.
		b.slots = b.slots[:len(b.slots)/2]
	}
	clear(b.slots)
	b.data, b.keyCount = b.data[:0], 0
}
