package node

import (
	"fmt"
	"os"
	"testing"
	"time"
)

// /proc/uptime includes suspended time. To test this on a machine that was never suspended, run:
//
//	go test -exec 'unshare --time --boottime 3600' ./internal/server/node
func TestBootClockMatchesUptime(t *testing.T) {
	before, _ := readBootClock()
	content, err := os.ReadFile("/proc/uptime")
	var seconds float64
	if err == nil {
		_, err = fmt.Sscan(string(content), &seconds)
	}
	after, _ := readBootClock()
	if uptime := time.Duration(seconds * float64(time.Second)); err != nil || uptime < before-time.Second || uptime > after+time.Second {
		t.Fatalf("uptime=%v err=%v, expected a value in [%v, %v]", uptime, err, before, after)
	}
}

func BenchmarkReadTime(b *testing.B) {
	var clock engineClock
	for b.Loop() {
		if _, err := clock.readTime(); err != nil {
			b.Fatal(err)
		}
	}
}
