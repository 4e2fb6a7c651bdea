package shard

import (
	"encoding/binary"
	"fmt"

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
	// recordOffsets maps a slot to the offset of the last put of a key. A key's slot is its hash, or
	// the next one that no other key uses. Unlike string keys, slots need no allocation.
	recordOffsets map[uint64]int
}

func newBatch() *batch { return &batch{recordOffsets: map[uint64]int{}} }

func (b *batch) putRecord(key string, value []byte) {
	slot, _, _ := b.findRecord(xxhash.Sum64String(key), key)
	b.recordOffsets[slot] = len(b.data)
	b.data = appendOperation(b.data, operationPutRecord, key, value)
}

// putDigest appends a record of the batch's hash. Only the record log tells two histories of a shard apart, and one that
// lacks a change to the rows, such as a transfer of rights, is as wrong as one that lacks a record.
func (b *batch) putDigest() {
	var digest [4]byte
	binary.LittleEndian.PutUint32(digest[:], uint32(xxhash.Sum64(b.data)))
	b.data = appendOperation(b.data, operationPutRecord, recordlog.DigestKey, digest[:])
}

func (b *batch) findRecord(hash uint64, key string) (slot uint64, value []byte, found bool) {
	for slot = hash; ; slot++ {
		offset, isUsed := b.recordOffsets[slot]
		if !isUsed {
			return slot, nil, false
		}
		if _, storedKey, value, _ := decodeOperation(b.data[offset:]); string(storedKey) == key {
			return slot, value, true
		}
	}
}

func (b *batch) reset() {
	b.data = b.data[:0]
	clear(b.recordOffsets)
}
