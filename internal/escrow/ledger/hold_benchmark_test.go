package ledger

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

// replicatedRows applies each row to two more tables, as followers do.
type replicatedRows struct {
	*memoryStore
	followers [2]*rowtable.Table
}

func (store replicatedRows) PutRow(key string, value []byte) {
	for _, rows := range [...]*rowtable.Table{store.rows, store.followers[0], store.followers[1]} {
		rows.Put([]byte(key), value)
	}
}

func (store replicatedRows) DeleteRow(key string) {
	for _, rows := range [...]*rowtable.Table{store.rows, store.followers[0], store.followers[1]} {
		rows.Delete(key)
	}
}

// BenchmarkHoldRows measures the rows of one hold on three replicas. Half of the holds are confirmed at a random age, and the others expire.
func BenchmarkHoldRows(b *testing.B) {
	const holdsPerMillisecond = 10
	for _, windowSize := range []int{50_000, 1_000_000} {
		b.Run(fmt.Sprint("window=", windowSize), func(b *testing.B) {
			ledger, err := Load(replicatedRows{newMemoryStore(), [...]*rowtable.Table{rowtable.New(RankRow), rowtable.New(RankRow)}})
			if err != nil {
				b.Fatal(err)
			}
			getHold := func(index int) (string, *Record) {
				return "@fra-1:order-" + strconv.FormatUint(uint64(index)*0x9e3779b97f4a7c15, 36),
					&Record{Pool: "show-12/section-123", DeadlineMillis: initialShardTime.Milliseconds() + int64(index/holdsPerMillisecond)}
			}
			random := rand.New(rand.NewPCG(1, 0))
			for index := range windowSize + b.N {
				if index == windowSize {
					b.ResetTimer()
				}
				ledger.AddHold(getHold(index))
				if index%2 == 0 {
					ledger.RemoveHold(getHold(max(0, index-random.IntN(windowSize/2))))
				}
				if id, isDue := ledger.PopDueHold(initialShardTime + time.Duration((index-windowSize)/holdsPerMillisecond)*time.Millisecond); isDue {
					ledger.removePoppedHold(id)
				}
			}
		})
	}
}
