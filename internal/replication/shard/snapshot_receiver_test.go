package shard

import (
	"testing"
	"time"
)

func TestDownloadPausesOnlyWhileSlowAndGaining(t *testing.T) {
	for name, test := range map[string]struct {
		latency      time.Duration
		missingBytes int64
		expected     time.Duration
	}{
		"idle machines":    {time.Millisecond, 900, 0},
		"busy machines":    {15 * time.Millisecond, 900, 40 * time.Millisecond},
		"stalled machine":  {time.Second, 900, maxChunkPause},
		"falling behind":   {15 * time.Millisecond, 1100, 0},
		"last record read": {15 * time.Millisecond, 0, 0},
	} {
		d := download{requestedAt: time.Hour, missingBytes: 1000, isChunkSmall: true}
		now := d.requestedAt + test.latency
		d.scheduleRecordChunk(now, test.missingBytes, 100)
		if pause := d.nextRequestAt - now; pause != test.expected || d.isChunkSmall != (pause > 0) {
			t.Errorf("%s: pause=%v isChunkSmall=%t, expected pause=%v", name, pause, d.isChunkSmall, test.expected)
		}
	}
}

// The leader appends at half the rate at which the follower could fetch without pauses.
func TestDownloadOutrunsABusyLeader(t *testing.T) {
	const chunkBytes, initialBytes = 256 << 10, 100 << 20
	for _, latency := range []time.Duration{10 * time.Millisecond, 20 * time.Millisecond, 50 * time.Millisecond} {
		var d download
		missingBytes, timeout := int64(initialBytes), 20*latency*initialBytes/chunkBytes
		for now := time.Duration(0); missingBytes > chunkBytes; {
			if now > timeout {
				t.Errorf("latency=%v: missingBytes=%d of initialBytes=%d after timeout=%v", latency, missingBytes, initialBytes, timeout)
				break
			}
			d.requestedAt = d.nextRequestAt
			missingBytes += int64(d.requestedAt+latency-now)*chunkBytes/int64(2*latency) - chunkBytes
			now = d.requestedAt + latency
			d.scheduleRecordChunk(now, missingBytes, chunkBytes/2)
		}
	}
}
