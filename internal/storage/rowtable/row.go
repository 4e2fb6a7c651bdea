package rowtable

import (
	"encoding/binary"
	"unsafe"
)

type storedRow struct {
	// sortKey is the start of the key. A comparison that it decides would otherwise miss the cache to read content.
	sortKey uint64
	// content is the key and the value: one allocation, and one object for the garbage collector to mark.
	content string
	// mutable, unless nil, has the value, and content only the key.
	mutable *mutableRow
	keySize uint32
}

// mutableRow is a row that has been replaced, and so probably will be again. No clone shares it while rowTree.mutableRows has it.
type mutableRow struct {
	key string
	// content is the key and the value, so that a write compares and writes the same cache lines.
	content []byte
	rank    Rank
}

func makeRow(content string, keySize int) storedRow {
	return storedRow{sortKey: makeSortKey(content[:keySize]), content: content, keySize: uint32(keySize)}
}

func makeSortKey(key string) uint64 {
	var head [8]byte
	copy(head[:], key)
	return binary.BigEndian.Uint64(head[:])
}

func (row storedRow) getKey() string { return row.content[:row.keySize] }

func (row storedRow) getValue() string {
	if row.mutable != nil {
		return string(row.mutable.content[row.keySize:])
	}
	return row.content[row.keySize:]
}

func (row storedRow) getSize() int64 {
	if row.mutable != nil {
		return int64(len(row.mutable.content))
	}
	return int64(len(row.content))
}

func isRowBefore(left, right storedRow) bool {
	return left.sortKey < right.sortKey || left.sortKey == right.sortKey && left.getKey() < right.getKey()
}

// viewAsString does not copy. The result is valid until data changes.
func viewAsString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
