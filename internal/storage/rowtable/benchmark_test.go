package rowtable

import (
	"encoding/binary"
	"fmt"
	"testing"
)

func rankByDeadline(_, value string) Ranks {
	return Ranks{{Value: int64(binary.BigEndian.Uint64([]byte(value))), IsIndexed: true}}
}

// BenchmarkHolds puts a row and deletes the oldest, as a replica does for a hold that expires.
func BenchmarkHolds(b *testing.B) {
	const holdCount, holdsPerMillisecond = 1_000_000, 100
	for name, multiplier := range map[string]uint64{"random ids": 0x9e3779b97f4a7c15, "ascending ids": 1} {
		b.Run(name, func(b *testing.B) {
			table, number := New(rankByDeadline), uint64(0)
			formatKey := func(number uint64) []byte { return fmt.Appendf(nil, "h@fra/0:order-%016x", number*multiplier) }
			putHold := func() {
				table.Put(formatKey(number), binary.BigEndian.AppendUint64(nil, number/holdsPerMillisecond))
				number++
			}
			for number < holdCount {
				putHold()
			}
			for b.Loop() {
				table.Delete(string(formatKey(number - holdCount)))
				putHold()
			}
		})
	}
}
