package ledger

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

func TestFastFollowerAccumulatesNoDriftDuringATerm(t *testing.T) {
	var clock ShardClock
	rows := rowtable.New(RankRow)
	for now := time.Second; now < time.Minute; now += time.Second {
		reading := ClockRow{Time: initialShardTime + now*15/16, Term: 1}
		encoded, _ := reading.MarshalMsg(nil)
		rows.Put([]byte(clockRowPrefix), encoded)
		if clock.ObserveRows(now, rows); clock.GetTime(now) != reading.Time {
			t.Fatalf("at now=%v the estimate differs from the leader's time by %v", now, clock.GetTime(now)-reading.Time)
		}
	}
}
