package node

import (
	"fmt"
	"time"

	"github.com/escrowd/escrowd/internal/engine"
)

// engineClock supplies the engine's time. Its monotonic readings start at 0.
type engineClock struct {
	firstReading time.Duration
	lastReadAt   time.Time
}

func (clock *engineClock) readTime() (engine.Time, error) {
	reading, err := readBootClock()
	if err != nil {
		return engine.Time{}, fmt.Errorf("read the boot clock: %w", err)
	}
	if clock.firstReading == 0 {
		clock.firstReading = reading
	}
	clock.lastReadAt = time.Now()
	return engine.Time{Monotonic: reading - clock.firstReading, WallMillis: clock.lastReadAt.UnixMilli()}, nil
}

// getReadingAge returns the time since the last readTime, without a system call.
func (clock *engineClock) getReadingAge() time.Duration { return time.Since(clock.lastReadAt) }
