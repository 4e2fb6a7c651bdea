package disaster

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// "Holds" in spec/settlement.md. No monotonic clock spans a loss, and any wall clock may be wrong.

// wallClockRange holds offsets from the command's wall clock, in milliseconds. The delay of a report only narrows it.
type wallClockRange struct {
	// minOffset covers all shards, and maxOffset the frozen ones.
	minOffset, maxOffset int64
}

// observeWallClock takes a report whose request was sent at sentAt.
func (c *Coordinator) observeWallClock(report *protocol.RecoveryReport, sentAt time.Duration) {
	if report == nil || report.WallMillis == 0 {
		return
	}
	c.wallClocks.minOffset = min(c.wallClocks.minOffset, report.WallMillis-c.convertToWallMillis(sentAt))
	if report.Phase != protocol.PhaseActive {
		c.wallClocks.maxOffset = max(c.wallClocks.maxOffset, report.WallMillis-c.convertToWallMillis(c.Environment.GetTime()))
	}
}

func (c *Coordinator) getEarliestWallMillis() int64 {
	return c.convertToWallMillis(c.Environment.GetTime()) + c.wallClocks.minOffset
}

func (c *Coordinator) getLatestWallMillis() int64 {
	return c.convertToWallMillis(c.Environment.GetTime()) + c.wallClocks.maxOffset
}
