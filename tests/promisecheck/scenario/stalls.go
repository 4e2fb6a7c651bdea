package scenario

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
	"github.com/escrowd/escrowd/tests/promisecheck/traffic"
)

const (
	stallProbeInterval = 50 * time.Millisecond
	// minStallDuration is below the election timeout, so every stall that can cost a shard its leader is recorded.
	minStallDuration = 150 * time.Millisecond
)

// recordStalls records each time that this machine delays a timer or a sync in directory, until the run ends. The nodes share
// the machine, so that is a fault which the script has not chosen.
func (run *run) recordStalls(directory string) error {
	file, err := os.Create(filepath.Join(directory, "stall-probe"))
	if err != nil {
		return err
	}
	for start := record.GetTime(); err == nil && traffic.Sleep(run.ctx, stallProbeInterval) == nil; start = record.GetTime() {
		if _, err = file.WriteAt([]byte{1}, 0); err == nil {
			err = file.Sync()
		}
		if record.GetTime().Sub(start) > stallProbeInterval+minStallDuration {
			run.recorder.AddEvent(record.Stall, start, "")
		}
	}
	return errors.Join(err, file.Close())
}
