package shard

import (
	"os"
	"time"
)

func readDuration(name string) time.Duration {
	value, _ := time.ParseDuration(os.Getenv(name))
	return value
}

// These switches exist only to compare designs on separate machines.
var (
	// flushInterval spaces a node's flushes, each of which carries its own proposals and its follower writes.
	flushInterval = readDuration("X_FLUSH")
	// proposalInterval replaces the pacer's interval.
	proposalInterval = readDuration("X_PROPOSE")
	// commitsOnAnyTwo is unsafe as written: recovery would need two poll rounds.
	commitsOnAnyTwo = os.Getenv("X_ANY2") != ""
)

func (h *Host) isFlushDue() bool {
	return h.log.durableOffset == h.log.flushedOffset && h.now >= h.nextFlush
}

// Flush starts the paced write, if one is due.
func (h *Host) Flush() {
	if flushInterval > 0 && h.isFlushDue() && h.log.hasUnflushedRecords() {
		h.nextFlush = h.now + flushInterval
		h.flushLog()
	}
}
