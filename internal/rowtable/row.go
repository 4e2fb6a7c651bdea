package rowtable

import "encoding/binary"

const keyPrefixSize = 16

// storedRow is an item of the B-tree.
type storedRow struct {
	// prefixHigh and prefixLow hold the start of the key, big-endian and zero-padded. Most comparisons need
	// nothing else, which saves a cache miss on data.
	prefixHigh, prefixLow uint64
	// data is the key followed by the value: one allocation, and one object for the garbage collector to mark.
	data    string
	keySize uint32
	// isIndexed is false if the row is in no index, so that replacing it need not decode its value.
	isIndexed bool
}

func makeRow(data string, keySize int) storedRow {
	var prefix [keyPrefixSize]byte
	copy(prefix[:], data[:keySize])
	return storedRow{
		prefixHigh: binary.BigEndian.Uint64(prefix[:]), prefixLow: binary.BigEndian.Uint64(prefix[keyPrefixSize/2:]),
		data: data, keySize: uint32(keySize),
	}
}

func (row storedRow) getKey() string   { return row.data[:row.keySize] }
func (row storedRow) getValue() string { return row.data[row.keySize:] }

func hasLowerKey(left, right storedRow) bool {
	switch {
	case left.prefixHigh != right.prefixHigh:
		return left.prefixHigh < right.prefixHigh
	case left.prefixLow != right.prefixLow:
		return left.prefixLow < right.prefixLow
	}
	return left.getKey() < right.getKey()
}
