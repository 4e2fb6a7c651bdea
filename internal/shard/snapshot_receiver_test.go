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
		d := download{requestedAt: time.Hour, missingBytes: 1000}
		now := d.requestedAt + test.latency
		d.scheduleRecordChunk(now, test.missingBytes)
		if pause := d.nextRequestAt - now; pause != test.expected {
			t.Errorf("%s: pause=%v, expected %v", name, pause, test.expected)
		}
	}
}
