package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// minClockJump exceeds the pause of a live migration, and the steps of a clock that is kept synchronized.
const minClockJump = 10 * time.Second

var errClockJump = fmt.Errorf("the wall clock has gained over %v on the boot clock, as after a resume from a memory snapshot", minClockJump)

// clockReading is a value of the boot clock, and the Unix time at which that clock started. A suspend does not change the latter.
type clockReading struct{ uptime, bootTime time.Duration }

const clockReadingSize = 16

// clockJumpDetector notices time that has passed outside the machine. Its memory and disk may then have been rolled back
// together, so neither the engine's state nor a watermark proves the disk.
type clockJumpDetector struct {
	// memory holds the last reading, for the next process. While hasJumped is set, it keeps the one from before the jump.
	memory    *disk.BootMemory
	last      clockReading
	hasJumped bool
}

func formatClockKey(cluster *topology.Cluster, id topology.NodeID) string {
	return fmt.Sprintf("%q %d clock", cluster.ID, id)
}

// openMemory compares the clocks with the last reading of the previous process.
func (detector *clockJumpDetector) openMemory(config *Config) (err error) {
	uptime, err := readBootClock()
	if err != nil {
		return err
	}
	if detector.memory, err = disk.OpenBootMemory(config.WatermarkDirectory, formatClockKey(config.Cluster, config.Node), clockReadingSize); err != nil {
		return err
	}
	saved := detector.memory.Bytes
	detector.last = clockReading{time.Duration(binary.LittleEndian.Uint64(saved)), time.Duration(binary.LittleEndian.Uint64(saved[8:]))}
	if err = detector.checkClocks(uptime, time.Now()); errors.Is(err, errClockJump) {
		config.Logger.Warn("this start counts as a reboot", "reason", err)
		return nil
	}
	return err
}

// checkClocks returns errClockJump once per jump. uptime must have been read before wallTime.
func (detector *clockJumpDetector) checkClocks(uptime time.Duration, wallTime time.Time) (err error) {
	previous, wall := detector.last, time.Duration(wallTime.UnixNano())
	detector.last = clockReading{uptime, wall - uptime}
	// A sandbox can restart the boot clock, and keep the memory.
	if previous.uptime != 0 && uptime >= previous.uptime && detector.last.bootTime-previous.bootTime > minClockJump {
		// A pause between the two readings also raises bootTime. In the other order, it can only lower it.
		if uptime, err = readBootClock(); err != nil {
			return err
		}
		if wall-uptime-previous.bootTime > minClockJump {
			detector.hasJumped, err = true, errClockJump
		}
	}
	if !detector.hasJumped {
		binary.LittleEndian.PutUint64(detector.memory.Bytes, uint64(detector.last.uptime))
		binary.LittleEndian.PutUint64(detector.memory.Bytes[8:], uint64(detector.last.bootTime))
	}
	return err
}
