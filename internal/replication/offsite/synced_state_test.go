package offsite

import (
	"math/rand/v2"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

func openJournaledCopy(t *testing.T, fs disk.FS, executor *disk.QueueExecutor) (target *Copy) {
	t.Helper()
	Storage{FS: fs, Executor: executor, SegmentSize: 4 * disk.BlockSize}.OpenCopy(protocol.CopyID{}, func(opened *Copy, err error) {
		requireNoError(t, err)
		target = opened
	})
	executor.Drain()
	return target
}

// appendUpdates stops at the first error of fs, and returns the last acknowledged length.
func appendUpdates(t *testing.T, target *Copy, log *testLog, executor *disk.QueueExecutor, updateCount int) (acknowledgedLength int64) {
	t.Helper()
	for ; updateCount > 0 && target.err == nil; updateCount-- {
		Reader{Log: log}.ReadUpdate(target.GetReceivedEnd(), skipFreedPools, 3000, func(update *protocol.LogUpdate, err error) {
			requireNoError(t, err)
			requireNoError(t, target.ApplyUpdate(update))
			target.Sync(func(err error) {
				if err == nil {
					acknowledgedLength = target.GetState().End.Length
				}
			})
		})
		executor.Drain()
	}
	return acknowledgedLength
}

// Each power loss is after one more mutation. Neither it nor the next one may count as damage, but a lost frame always
// must, whichever slots are lost with it.
func TestCopyReportsALostFrameButNoPowerLoss(t *testing.T) {
	t.Parallel()
	lostFrameCount := 0
	for mutationCount := range 120 {
		random, fs := rand.New(rand.NewPCG(uint64(mutationCount), 0)), disk.NewMemoryFS()
		var executor disk.QueueExecutor
		log := newTestLog(t, random, &executor)
		var acknowledgedLength int64
		for _, haltCount := range []int{mutationCount, random.IntN(40)} {
			target := openJournaledCopy(t, fs, &executor)
			requireNoError(t, target.journalErr)
			fs.HaltAfter(haltCount)
			acknowledgedLength = max(acknowledgedLength, appendUpdates(t, target, log, &executor, 12))
			fs.Restart()
			fs.Crash(random)
		}
		requireNoError(t, openJournaledCopy(t, fs.Clone(), &executor).journalErr)
		for slotMask := range 1 << syncedSlotCount {
			damaged := fs.Clone()
			requireNoError(t, storage.UseFile(damaged, formatFileName(protocol.CopyID{}, journalSuffix), func(file disk.File) error {
				return file.Truncate(int64(random.IntN(4) * disk.BlockSize))
			}))
			for slotIndex := range syncedSlotCount {
				if slotMask>>slotIndex&1 != 0 {
					requireNoError(t, storage.UseFile(damaged, formatFileName(protocol.CopyID{}, syncedSuffix), func(file disk.File) error {
						return disk.WriteAndSync(file, make([]byte, syncedSlotSize), int64(slotIndex*syncedSlotSize))
					}))
				}
			}
			if target := openJournaledCopy(t, damaged, &executor); target.GetState().End.Length < acknowledgedLength {
				if lostFrameCount++; target.journalErr == nil {
					t.Fatalf("mutationCount=%d slotMask=%b: length=%d is below acknowledgedLength=%d without an error", mutationCount, slotMask, target.GetState().End.Length, acknowledgedLength)
				}
			}
		}
	}
	if lostFrameCount < 20 {
		t.Errorf("lostFrameCount=%d, expected at least 20", lostFrameCount)
	}
}

// An earlier release writes neither the slots nor the flag that requires them.
func TestCopyOfAnEarlierReleaseNeedsNoSyncedState(t *testing.T) {
	t.Parallel()
	var executor disk.QueueExecutor
	fs, id := disk.NewMemoryFS(), protocol.CopyID{}
	length := appendUpdates(t, openJournaledCopy(t, fs, &executor), newTestLog(t, rand.New(rand.NewPCG(1, 0)), &executor), &executor, 3)
	saved, err := readState(fs, id)
	requireNoError(t, err)
	requireNoError(t, writeState(fs, savedState{StoredCopy: saved.StoredCopy}))
	requireNoError(t, fs.Remove(formatFileName(id, syncedSuffix)))
	if target := openJournaledCopy(t, fs, &executor); target.journalErr != nil || target.GetState().End.Length != length {
		t.Errorf("length=%d and error=%v, expected length=%d", target.GetState().End.Length, target.journalErr, length)
	}
}

func FuzzDecodeSyncedStates(f *testing.F) {
	payload, _ := (&protocol.StoredCopy{}).MarshalMsg(nil)
	f.Add(payload)
	f.Fuzz(func(t *testing.T, chunk []byte) {
		for _, data := range [][]byte{chunk, encodeFrame(appendSized(nil, chunk))} {
			if states := decodeSyncedStates(data); len(states) > min(syncedSlotCount, len(data)/disk.BlockSize) {
				t.Fatalf("%d states in size=%d", len(states), len(data))
			}
		}
	})
}
