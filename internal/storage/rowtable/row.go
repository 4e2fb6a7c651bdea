package rowtable

import "encoding/binary"

type storedRow struct {
	// sortKey is the start of the key. A comparison that it decides would otherwise miss the cache to read content.
	sortKey uint64
	// content is the key and the value: one allocation, and one object for the garbage collector to mark.
	content string
	keySize uint32
	// isIndexed is false only if the row is in no index, so that replacing it need not decode its value.
	isIndexed bool
}

func makeRow(content string, keySize int) storedRow {
	return storedRow{sortKey: makeSortKey(content[:keySize]), content: content, keySize: uint32(keySize)}
}

func makeSortKey(key string) uint64 {
	var head [8]byte
	copy(head[:], key)
	return binary.BigEndian.Uint64(head[:])
}

func (row storedRow) getKey() string   { return row.content[:row.keySize] }
func (row storedRow) getValue() string { return row.content[row.keySize:] }

func isRowBefore(left, right storedRow) bool {
	return left.sortKey < right.sortKey || left.sortKey == right.sortKey && left.getKey() < right.getKey()
}
