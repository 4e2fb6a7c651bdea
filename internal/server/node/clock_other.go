//go:build !linux

package node

import (
	"time"

	"golang.org/x/sys/unix"
)

// readBootClock reads the monotonic clock that, on macOS, also counts the time for which the machine sleeps.
func readBootClock() (time.Duration, error) {
	var reading unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading)
	return time.Duration(reading.Nano()), err
}
