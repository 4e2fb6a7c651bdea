package rowtable

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"
)

// HashedPrefix starts the keys that are ordered among themselves by a hash, which is the same in every process. It is for rows
// that are numerous and whose keys share long prefixes. The key that consists of only the prefix precedes them.
const HashedPrefix = "h"

var treeOptions = btree.Options{NoLocks: true, Degree: 16}

type storedRow struct {
	// sortKey decides most comparisons, each of which would otherwise miss the cache to read content.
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

// makeSortKey returns the first bytes of key, or HashedPrefix and a hash.
func makeSortKey(key string) uint64 {
	if len(key) > len(HashedPrefix) && key[0] == HashedPrefix[0] {
		return uint64(HashedPrefix[0])<<56 | xxhash.Sum64String(key)>>8
	}
	var head [8]byte
	copy(head[:], key)
	return binary.BigEndian.Uint64(head[:])
}

func (row storedRow) getKey() string   { return row.content[:row.keySize] }
func (row storedRow) getValue() string { return row.content[row.keySize:] }

func isRowBefore(left, right storedRow) bool {
	return left.sortKey < right.sortKey || left.sortKey == right.sortKey && left.getKey() < right.getKey()
}
