package recordlog

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/longtest"
	"github.com/escrowd/escrowd/internal/testing/storagetest"
)

// A key's first byte is its group. A compaction of generation n drops the groups below n.
const groupCount = 8

type groupFilter struct {
	generation  byte
	keptGroups  []byte
	recordCount int
}

func (f *groupFilter) IsObsolete(key, _ []byte) bool {
	if f.recordCount++; key[0] >= f.generation && !slices.Contains(f.keptGroups, key[0]) {
		f.keptGroups = append(f.keptGroups, key[0])
	}
	return key[0] < f.generation
}

func (f *groupFilter) TakeSummary() (summary []byte) {
	summary, f.keptGroups = f.keptGroups, nil
	return summary
}

func (f *groupFilter) IsSummaryCurrent(summary []byte) bool {
	return !slices.ContainsFunc(summary, func(group byte) bool { return group < f.generation })
}

// modelLog is every record that was put.
type modelLog []Record

func (log *modelLog) putRandomRecords(store *testStore, random *rand.Rand, count int, minGroup byte) {
	for range count {
		key := fmt.Appendf([]byte{minGroup + byte(random.IntN(groupCount))}, "%d", random.IntN(200))
		added := Record{Offset: store.GetLength(), Key: key, Value: storagetest.GenerateBytes(random, 300)}
		if store.Put(added.Key, added.Value) == nil {
			added.EndOffset = store.GetLength()
			*log = append(*log, added)
		}
	}
}

func (s *testStore) startGroupCompaction(generation byte, durableLength int64) *Compaction {
	return s.StartCompaction(uint64(generation), durableLength, &groupFilter{generation: generation})
}

func (s *testStore) runCompaction(compaction *Compaction) (err error) {
	isFinished := false
	for ; !isFinished && err == nil; s.executor.Drain() {
		compaction.RunStep(func(isLast bool, stepErr error) { isFinished, err = isLast, stepErr })
	}
	return err
}

func (s *testStore) compactGroups(t testing.TB, generation byte) {
	t.Helper()
	s.SealSegment()
	storagetest.RequireNoError(t, s.syncAndWait())
	storagetest.RequireNoError(t, s.runCompaction(s.startGroupCompaction(generation, s.GetLength())))
}

// checkGroups verifies that Scan from offset and Get both return exactly the records of the groups from minGroup on.
func (s *testStore) checkGroups(log modelLog, minGroup byte, offset int64) (err error) {
	expected := slices.DeleteFunc(slices.Clone(log), func(put Record) bool { return put.Key[0] < minGroup || put.Offset < offset })
	values := map[string][]byte{}
	for _, put := range expected {
		values[string(put.Key)] = put.Value
	}
	for ; offset < s.GetLength() && err == nil; s.executor.Drain() {
		s.Scan(offset, 10_000, func(actual Record) bool {
			switch {
			case actual.Key[0] < minGroup:
			case len(expected) > 0 && actual.Offset == expected[0].Offset && bytes.Equal(actual.Value, expected[0].Value):
				expected = expected[1:]
			default:
				err = fmt.Errorf("unexpected record at offset=%d", actual.Offset)
			}
			return err == nil
		}, func(endOffset int64, scanErr error) { offset, err = endOffset, errors.Join(err, scanErr) })
	}
	if err == nil && len(expected) > 0 {
		return fmt.Errorf("the record at offset=%d is missing", expected[0].Offset)
	}
	for key := range values {
		err = errors.Join(err, s.checkKey(key, values))
	}
	return err
}

func TestCompactionSurvivesAPowerLossAtEveryStep(t *testing.T) {
	var log modelLog
	original, options := disk.NewMemoryFS(), Options{SegmentSize: 20_000}
	store := requireStore(t, original, options)
	log.putRandomRecords(store, storagetest.NewRandom(0), 500, 0)
	store.compactGroups(t, 1) // The next compaction then has inputs of both kinds.
	log.putRandomRecords(store, storagetest.NewRandom(1), 500, 1)
	storagetest.RequireNoError(t, store.syncAndWait())
	options.DurableLength = store.GetLength()
	for mutationCount, isFinished := 0, false; !isFinished; mutationCount++ {
		for seed := range 8 {
			fs, random := original.Clone(), storagetest.NewRandom(seed)
			store = requireStore(t, fs, options)
			fs.HaltAfter(mutationCount)
			store.SealSegment()
			isFinished = store.syncAndWait() == nil && store.runCompaction(store.startGroupCompaction(6, options.DurableLength)) == nil
			if seed%2 == 0 { // The process is killed, and the power fails during its recovery.
				fs.Restart()
				fs.HaltAfter(random.IntN(12))
				_, _ = openTestStore(fs, options)
			}
			fs.Crash(random)
			store = requireStore(t, fs, options)
			storagetest.RequireNoError(t, store.checkGroups(log, 6, 0))
			if isCompacted := store.checkGroups(log, 5, 0) != nil; isFinished && !isCompacted || store.GetCompactedGeneration() == 6 && !isCompacted {
				t.Fatalf("mutationCount=%d: the records of a finished compaction have returned", mutationCount)
			}
		}
	}
}

func TestCompactionSurvivesCrashesAmongAppends(t *testing.T) {
	longtest.SkipByDefault(t)
	storagetest.CheckCrashScenario(t, func(random *rand.Rand, ambient disk.Faults) error {
		fs := disk.NewMemoryFS()
		fs.SetFaults(ambient)
		var log modelLog
		var generation byte
		options := Options{WriteSize: 1000, SegmentSize: 1000 << random.IntN(6)}
		for range 4 {
			store, err := openTestStore(fs, options)
			if log = slices.DeleteFunc(log, func(put Record) bool { return put.Offset >= options.DurableLength }); err == nil {
				err = store.checkGroups(log, generation, 0)
			}
			if err != nil {
				return err
			}
			var compaction *Compaction
			isStepRunning := false
			for range random.IntN(600) {
				storagetest.InjectRandomFault(fs, random, ambient)
				switch roll, length := random.IntN(40), store.GetLength(); {
				case roll < 4:
					log.putRandomRecords(store, random, 5, generation)
				case roll < 5:
					store.SealSegment()
				case roll < 7:
					store.Sync(func(err error) {
						if err == nil {
							options.DurableLength = max(options.DurableLength, length)
						}
					})
				case roll < 8 && compaction == nil:
					generation += byte(random.IntN(4))
					compaction = store.startGroupCompaction(generation, options.DurableLength)
				case roll < 20 && compaction != nil && !isStepRunning:
					isStepRunning = true
					compaction.RunStep(func(isFinished bool, err error) {
						if isStepRunning = false; isFinished || err != nil {
							compaction = nil
						}
					})
				default:
					store.executor.RunRandomStep(random)
				}
			}
			storagetest.EndProcess(fs, random, ambient)
		}
		return nil
	})
}

func TestOffsetsStayValidThroughCompaction(t *testing.T) {
	var log modelLog
	store := requireStore(t, disk.NewMemoryFS(), Options{SegmentSize: 10_000})
	log.putRandomRecords(store, storagetest.NewRandom(0), 300, 0)
	store.compactGroups(t, 5)
	for _, put := range log {
		storagetest.RequireNoError(t, store.checkGroups(log, 5, put.Offset))
		if put.Key[0] >= 5 {
			storagetest.RequireError(t, store.checkGroups(log, 5, put.Offset+1), ErrInvalidOffset)
		}
	}
}

func TestReadOutlivesTheSegmentThatCompactionReplaces(t *testing.T) {
	var log modelLog
	store := requireStore(t, disk.NewMemoryFS(), Options{})
	log.putRandomRecords(store, storagetest.NewRandom(0), 30_000, 0)
	storagetest.RequireNoError(t, store.syncAndWait())
	var delayed disk.QueueExecutor
	visitCount := 0
	store.Store.executor = &delayed
	store.Scan(0, 1<<30, func(Record) bool { visitCount++; return true }, func(_ int64, err error) { storagetest.RequireNoError(t, err) })
	store.Store.executor = &store.executor
	store.compactGroups(t, 5)
	if delayed.Drain(); visitCount != len(log) {
		t.Fatalf("visitCount=%d, expected %d", visitCount, len(log))
	}
}

func TestCatchUpCrossesGapsOnEitherSide(t *testing.T) {
	for seed := range 100 {
		var log modelLog
		random, fs, options := storagetest.NewRandom(seed), disk.NewMemoryFS(), Options{SegmentSize: 5000}
		source, target := requireStore(t, disk.NewMemoryFS(), options), requireStore(t, fs, options)
		log.putRandomRecords(source, random, 200, 0)
		for target.GetLength() < source.GetLength() {
			storagetest.RequireNoError(t, copyChunk(source, target, random.IntN(1000)))
			switch random.IntN(8) {
			case 0:
				source.compactGroups(t, byte(random.IntN(groupCount)))
			case 1:
				target.compactGroups(t, byte(random.IntN(groupCount)))
				options.DurableLength = target.GetLength()
			case 2: // A checkpoint's length can be inside a gap that was fetched ahead of it.
				storagetest.RequireNoError(t, target.syncAndWait())
				options.DurableLength = min(max(options.DurableLength, log[random.IntN(len(log))].Offset), target.GetLength())
				fs.Crash(random)
				target = requireStore(t, fs, options)
			}
		}
		if storagetest.RequireNoError(t, target.checkGroups(log, groupCount-1, 0)); target.lastChecksum != source.lastChecksum {
			t.Fatalf("seed=%d: checksum=%x, expected %x", seed, target.lastChecksum, source.lastChecksum)
		}
	}
}

func TestCatchUpInsideAGapRejectsADivergedPrefix(t *testing.T) {
	source, target := requireStore(t, disk.NewMemoryFS(), Options{}), requireStore(t, disk.NewMemoryFS(), Options{})
	for index, store := range []*testStore{source, target} {
		storagetest.RequireNoError(t, errors.Join(store.Put([]byte{1}, []byte{byte(index)}), store.Put([]byte{0}, nil)))
	}
	storagetest.RequireNoError(t, source.Put([]byte{0}, nil))
	source.compactGroups(t, 1)
	storagetest.RequireError(t, copyRecords(source, target, 1000), ErrChunkMismatch)
}

func TestCompactedSegmentNeverHidesCorruption(t *testing.T) {
	var log modelLog
	fs := disk.NewMemoryFS()
	store := requireStore(t, fs, Options{})
	log.putRandomRecords(store, storagetest.NewRandom(0), 12, 0)
	storagetest.RequireNoError(t, store.Put([]byte{0}, nil)) // The segment ends with a gap.
	store.compactGroups(t, 5)
	content := &store.segments[0].content
	for bit := range 8 * content.getSize() {
		damaged := fs.Clone()
		damaged.FlipBit(content.name, bit/8, int(bit%8))
		_, err := openTestStore(damaged, Options{DurableLength: store.GetLength()})
		storagetest.RequireError(t, err, storage.ErrCorrupt)
	}
}

func TestCompactionOnAFullDiskLeavesTheStoreUsable(t *testing.T) {
	var log modelLog
	fs := disk.NewMemoryFS()
	store := requireStore(t, fs, Options{SegmentSize: 10_000})
	log.putRandomRecords(store, storagetest.NewRandom(0), 300, 0)
	storagetest.RequireNoError(t, store.syncAndWait())
	fs.SetFaults(disk.Faults{DiskFull: true})
	storagetest.RequireError(t, store.runCompaction(store.startGroupCompaction(4, store.GetLength())), syscall.ENOSPC)
	fs.SetFaults(disk.Faults{})
	log.putRandomRecords(store, storagetest.NewRandom(1), 10, 4)
	store.compactGroups(t, 4)
	storagetest.RequireNoError(t, store.checkGroups(log, 4, 0))
}

func TestCompactionLeavesSpaceForAppends(t *testing.T) {
	const freeBytes = 2 << 20
	var log modelLog
	fs := disk.NewMemoryFS()
	store := requireStore(t, fs, Options{})
	log.putRandomRecords(store, storagetest.NewRandom(0), 30_000, 0)
	store.SealSegment()
	storagetest.RequireNoError(t, store.syncAndWait())
	fs.SetFaults(disk.Faults{SizeBytes: uint64(store.GetLength()) + freeBytes})
	compaction, isFinished := store.startGroupCompaction(1, store.GetLength()), false
	var err error
	for !isFinished && err == nil {
		compaction.RunStep(func(isLast bool, stepErr error) { isFinished, err = isLast, stepErr })
		store.executor.Drain()
		if _, availableBytes, _ := fs.MeasureSpace(); availableBytes < freeBytes*9/20 {
			t.Fatalf("availableBytes=%d, expected about half of freeBytes=%d or more", availableBytes, freeBytes)
		}
	}
	storagetest.RequireError(t, err, syscall.ENOSPC)
	store.compactGroups(t, groupCount-1) // It keeps few enough records.
	storagetest.RequireNoError(t, store.checkGroups(log, groupCount-1, 0))
}

func TestRepeatedCompactionsLeaveDiskMemoryAndFileCountFlat(t *testing.T) {
	const recordCount, permanentGroup = 40_000, 255
	fs, expected := disk.NewMemoryFS(), map[string][]byte{}
	store := requireStore(t, fs, Options{SegmentSize: 1 << 20})
	for round := range byte(20) {
		for index := range recordCount {
			key, value := fmt.Appendf([]byte{round}, "%d-%d", round, index), make([]byte, 50)
			if index%4000 == 0 {
				key[0] = permanentGroup
				expected[string(key)] = value
			}
			storagetest.RequireNoError(t, store.Put(key, value))
		}
		before := store.MeasureUsage()
		store.compactGroups(t, round+1)
		after := store.MeasureUsage()
		if names, _ := fs.List(); len(names) > 4 || after.RecordCount != int64(len(expected)) ||
			after.DiskBytes > before.DiskBytes/100 || after.IndexBytes > before.IndexBytes/20 {
			t.Fatalf("round=%d: usage=%+v of %+v, files=%v", round, after, before, names)
		}
		store.requireContent(t, expected)
	}
}

func TestCompactionSkipsSegmentsThatAnEarlierOneHasSummarized(t *testing.T) {
	var log modelLog
	store := requireStore(t, disk.NewMemoryFS(), Options{SegmentSize: 10_000})
	log.putRandomRecords(store, storagetest.NewRandom(0), 2000, 100)
	store.compactGroups(t, 1)
	log.putRandomRecords(store, storagetest.NewRandom(1), 100, 1)
	store.SealSegment()
	storagetest.RequireNoError(t, store.syncAndWait())
	filter := &groupFilter{generation: 100}
	storagetest.RequireNoError(t, store.runCompaction(store.StartCompaction(100, store.GetLength(), filter)))
	if storagetest.RequireNoError(t, store.checkGroups(log[:2000], 0, 0)); filter.recordCount > 200 {
		t.Fatalf("the compaction read recordCount=%d", filter.recordCount)
	}
}

func TestSegmentWithoutRoomDoesNotBlockLaterOnes(t *testing.T) {
	var log modelLog
	fs := disk.NewMemoryFS()
	store := requireStore(t, fs, Options{})
	log.putRandomRecords(store, storagetest.NewRandom(0), 40_000, 0)
	store.SealSegment()
	keptBytes := store.MeasureUsage().DiskBytes
	for index := range 3000 {
		storagetest.RequireNoError(t, store.Put(fmt.Append([]byte{0}, index), make([]byte, 1000)))
	}
	store.SealSegment()
	storagetest.RequireNoError(t, store.syncAndWait())
	fs.SetFaults(disk.Faults{SizeBytes: uint64(store.MeasureUsage().DiskBytes) + 1<<20})
	storagetest.RequireError(t, store.runCompaction(store.startGroupCompaction(1, store.GetLength())), syscall.ENOSPC)
	if usage := store.MeasureUsage(); usage.DiskBytes > keptBytes+100 || store.GetCompactedGeneration() != 0 {
		t.Fatalf("usage=%+v and generation=%d, expected diskBytes=%d and 0", usage, store.GetCompactedGeneration(), keptBytes)
	}
	fs.SetFaults(disk.Faults{})
	store.compactGroups(t, 1)
	fs.Crash(storagetest.NewRandom(0))
	storagetest.RequireNoError(t, requireStore(t, fs, Options{DurableLength: store.GetLength()}).checkGroups(log, 1, 0))
}
