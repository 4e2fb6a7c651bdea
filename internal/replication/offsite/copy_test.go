package offsite

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

type testLog struct {
	Log
	records   *recordlog.Store
	batchEnds []int64
}

func (log *testLog) GetRecordLength() int64 { return log.records.GetLength() }

func (log *testLog) ReadRecordChunk(length int64, checksum uint32, maxSize int, done func([]byte, error)) {
	log.records.ReadRaw(length, checksum, maxSize, done)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTestLog(t *testing.T, random *rand.Rand, executor disk.Executor) *testLog {
	t.Helper()
	records, err := recordlog.Open(disk.NewMemoryFS(), executor, "source", recordlog.Options{})
	requireNoError(t, err)
	log := &testLog{records: records, batchEnds: []int64{0}}
	for range 60 {
		for range random.IntN(8) {
			requireNoError(t, records.Put(fmt.Append(nil, random.Int()), make([]byte, random.IntN(300))))
		}
		requireNoError(t, records.Put([]byte(recordlog.DigestKey), nil))
		log.batchEnds = append(log.batchEnds, records.GetLength())
	}
	return log
}

func TestCopyKeepsSyncedWholeBatchesThroughPowerLosses(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), disk.NewMemoryFS()
		var sourceExecutor disk.QueueExecutor
		log := newTestLog(t, random, &sourceExecutor)
		for syncedLength := int64(0); syncedLength < log.GetRecordLength(); fs.Crash(random) {
			var executor disk.QueueExecutor
			var target *Copy
			Storage{FS: fs, Executor: &executor, SegmentSize: 4 * disk.BlockSize}.OpenCopy(protocol.CopyID{}, func(opened *Copy, err error) {
				requireNoError(t, err)
				target = opened
			})
			executor.Drain()
			requireNoError(t, target.journalErr)
			if length := target.GetState().End.Length; length < syncedLength || !slices.Contains(log.batchEnds, length) {
				t.Fatalf("seed=%d: length=%d, expected the end of a batch at or after syncedLength=%d", seed, length, syncedLength)
			}
			for range random.IntN(20) {
				Reader{Log: log}.ReadUpdate(target.GetReceivedEnd(), skipFreedPools, 1+random.IntN(1500), func(update *protocol.LogUpdate, err error) {
					requireNoError(t, err)
					requireNoError(t, target.ApplyUpdate(update))
					if err := target.ApplyUpdate(update); len(update.Chunk) > 0 && !IsMismatch(err) {
						t.Fatalf("seed=%d: a duplicate has error=%v, expected a mismatch", seed, err)
					}
					target.Sync(func(err error) {
						// The last batch can survive a power loss without its callback, and then only empty updates follow.
						if requireNoError(t, err); update.EndsBatch || update.End.Length == log.GetRecordLength() {
							syncedLength = update.End.Length
						}
					})
				})
				sourceExecutor.Drain()
				for range random.IntN(6) {
					executor.RunRandomStep(random)
				}
			}
		}
	}
}

func FuzzDecodeJournal(f *testing.F) {
	f.Add([]byte("chunk"), []byte{0xff, 0xff, 0xff, 0xff})
	f.Add([]byte("chunk"), encodeFrame([]byte{9, 0, 0, 0, 1}))
	f.Fuzz(func(t *testing.T, chunk, suffix []byte) {
		_ = verifyLastFrame(protocol.CopyID{}, suffix, 0) // It decodes suffix, which must not panic.
		chunks, _ := decodeFrame(append(encodeFrame(appendSized(nil, chunk)), suffix...))
		if len(chunk) > 0 && (len(chunks) == 0 || !bytes.Equal(chunks[0], chunk)) {
			t.Fatalf("chunks=%q, expected %q first", chunks, chunk)
		}
	})
}
