package rowtable

import (
	"math/rand/v2"
	"testing"
)

func TestByteCountEqualsTheSizeOfTheRows(t *testing.T) {
	random, rankRow := rand.New(rand.NewPCG(1, 0)), func(string, string) Rank { return Rank{} }
	table := New(rankRow)
	for step := range 5000 {
		switch key := []byte{'k', byte(random.IntN(20))}; random.IntN(20) {
		case 0:
			table = table.Clone()
		case 1:
			source := table
			table = Load(rankRow, func(put func(key, value []byte)) {
				for key, value := range source.RangeRows("") {
					put([]byte(key), []byte(value))
				}
			})
		case 2, 3, 4:
			table.Delete(string(key))
		default:
			table.Put(key, make([]byte, random.IntN(50)))
		}
		var expected int64
		for key, value := range table.RangeRows("") {
			expected += int64(len(key) + len(value))
		}
		if table.GetSize().ByteCount != expected {
			t.Fatalf("step=%d: byteCount=%d, expected %d", step, table.GetSize().ByteCount, expected)
		}
	}
}
