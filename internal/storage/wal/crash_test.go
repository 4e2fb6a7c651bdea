package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/storagetest"
)

// walModel is the expected content of a WAL.
type walModel struct {
	records      []walRecord
	durableCount int
	removalLimit uint64
}

func TestWALSurvivesCrashes(t *testing.T) {
	storagetest.CheckCrashScenario(t, func(random *rand.Rand, ambient disk.Faults) error {
		fs, model := disk.NewMemoryFS(), &walModel{}
		fs.SetFaults(ambient)
		for range 8 {
			if random.IntN(4) == 0 {
				fs.HaltAfter(random.IntN(12)) // A crash during recovery.
			}
			log, err := openTestWAL(fs, Options{SegmentSize: (1 + random.IntN(8)) * disk.BlockSize, KeepValidPrefix: random.IntN(2) == 0})
			if err == nil {
				err = log.recovery.Corruption
			}
			if err == nil {
				err = model.checkReplay(log.replayed)
			}
			if err == nil {
				err = model.runWorkload(log, fs, random, ambient)
			}
			if err != nil && !errors.Is(err, disk.ErrHalted) {
				return err
			}
			storagetest.EndProcess(fs, random, ambient)
		}
		return nil
	})
}

// checkReplay requires a contiguous range of the appended records that includes
// every durable one that was not released, and adopts that range as durable.
func (m *walModel) checkReplay(replayed []walRecord) error {
	firstSegment := m.removalLimit
	if len(replayed) > 0 {
		firstSegment = min(firstSegment, replayed[0].segment)
	}
	start := 0
	for start < len(m.records) && m.records[start].segment < firstSegment {
		start++
	}
	end := start + len(replayed)
	if end < m.durableCount || end > len(m.records) || !areRecordsEqual(replayed, m.records[start:end]) {
		return fmt.Errorf("replayed %d records, expected those from index=%d to at least %d", len(replayed), start, m.durableCount)
	}
	m.records, m.durableCount = replayed, len(replayed)
	return nil
}

func (m *walModel) runWorkload(log *testWAL, fs *disk.MemoryFS, random *rand.Rand, ambient disk.Faults) (violation error) {
	var flushCount, callbackCount int
	var hasFailed bool
	for range random.IntN(200) {
		storagetest.InjectRandomFault(fs, random, ambient)
		switch roll := random.IntN(40); {
		case roll < 10:
			m.records = append(m.records, log.appendRecord(storagetest.GenerateBytes(random, 3000)))
		case roll < 17:
			flushIndex, recordCount := flushCount, len(m.records)
			flushCount++
			log.Flush(func(err error) {
				if flushIndex != callbackCount || hasFailed && err == nil {
					violation = fmt.Errorf("flushIndex=%d completed at callbackCount=%d, hasFailed=%t", flushIndex, callbackCount, hasFailed)
				}
				callbackCount++
				if hasFailed = err != nil; !hasFailed {
					m.durableCount = recordCount
				}
			})
		case roll < 18:
			log.Rotate()
		case roll < 20 && m.durableCount > 0:
			m.removalLimit = max(m.removalLimit, m.records[random.IntN(m.durableCount)].segment+random.Uint64N(2))
			log.RemoveSegmentsBefore(m.removalLimit)
		default:
			log.executor.RunRandomStep(random)
		}
	}
	if random.IntN(4) == 0 {
		if log.executor.Drain(); callbackCount != flushCount {
			return fmt.Errorf("callbackCount=%d, expected %d", callbackCount, flushCount)
		}
	} else {
		fs.HaltAfter(random.IntN(3))
		log.executor.RunRandomStep(random)
	}
	return violation
}

func areRecordsEqual(first, second []walRecord) bool {
	return slices.EqualFunc(first, second, func(a, b walRecord) bool { return a.segment == b.segment && bytes.Equal(a.data, b.data) })
}
