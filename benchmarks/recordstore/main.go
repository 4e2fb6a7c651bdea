// Command recordstore compares escrowd's record store with Pebble on the
// outcome workload: look up a new id, then store its outcome. It is a separate
// module so that escrowd does not depend on Pebble, and it runs on Linux.
//
//	go run . -store log -records 10000000
//	go run . -store pebble -records 10000000
package main

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

const (
	storeCount  = 3 // replicas per node
	batchSize   = 64
	valueSize   = 50
	sampleCount = 100_000
)

// store is the part of an outcome store that the workload uses.
type store interface {
	open(path string) error
	// putNew looks up key, fails if it exists, and stores value.
	putNew(key, value []byte) error
	// finishBatch ends one iteration of the event loop, and applies back-pressure.
	finishBatch() error
	get(key []byte) ([]byte, error)
	// close makes every record durable.
	close() error
}

var storeConstructors = map[string]func() store{
	"log":    func() store { return &logStore{} },
	"pebble": func() store { return &pebbleStore{} },
}

func main() {
	kind := flag.String("store", "log", "log or pebble")
	recordCount := flag.Int("records", 10_000_000, "records in all three stores together")
	parent := flag.String("directory", os.TempDir(), "parent of the temporary data directory")
	flag.Parse()
	if storeConstructors[*kind] == nil || *recordCount < batchSize {
		log.Fatalf("store=%q must be log or pebble, and records=%d at least %d", *kind, *recordCount, batchSize)
	}
	directory, err := os.MkdirTemp(*parent, "recordstore")
	if err != nil {
		log.Fatal(err)
	}
	b := benchmark{directory: directory, batchCount: *recordCount / batchSize}
	for index := range b.stores {
		b.stores[index] = storeConstructors[*kind]()
	}
	fmt.Printf("store=%s records=%d", *kind, b.batchCount*batchSize)
	err = b.runPhases()
	fmt.Println()
	os.RemoveAll(directory)
	if err != nil {
		log.Fatal(err)
	}
}

type benchmark struct {
	directory  string
	batchCount int
	stores     [storeCount]store
}

func (b *benchmark) runPhases() error {
	for _, phase := range []func() error{b.openStores, b.measureInserts, b.measureReopen, b.measureHits, b.closeStores} {
		if err := phase(); err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) openStores() error {
	for index, current := range b.stores {
		if err := current.open(filepath.Join(b.directory, strconv.Itoa(index))); err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) closeStores() error {
	for _, current := range b.stores {
		if err := current.close(); err != nil {
			return err
		}
	}
	return nil
}

// recordGenerator derives a site-prefixed random id and a value from an index.
type recordGenerator struct{ key, value []byte }

func (g *recordGenerator) generateRecord(index int) {
	source := rand.NewPCG(uint64(index), 1)
	g.value = binary.LittleEndian.AppendUint64(g.value[:0], source.Uint64())
	g.value = binary.LittleEndian.AppendUint64(g.value, source.Uint64())
	g.key = hex.AppendEncode(append(g.key[:0], "@fra:"...), g.value)
	g.value = append(g.value, make([]byte, valueSize-len(g.value))...)
}

func (b *benchmark) measureInserts() error {
	var generator recordGenerator
	durations := slices.Repeat([]time.Duration{1}, b.batchCount) // Resident before the first sample.
	before := readUsage()
	for batch := range b.batchCount {
		current, start := b.stores[batch%storeCount], time.Now()
		for index := range batchSize {
			generator.generateRecord(batch*batchSize + index)
			if err := current.putNew(generator.key, generator.value); err != nil {
				return err
			}
		}
		durations[batch] = time.Since(start)
		if err := current.finishBatch(); err != nil {
			return err
		}
	}
	if err := b.closeStores(); err != nil {
		return err
	}
	after, recordCount := readUsage(), float64(b.batchCount*batchSize)
	var loopTime time.Duration
	for _, duration := range durations {
		loopTime += duration
	}
	slices.Sort(durations)
	fmt.Printf(" loop_ns=%.0f wall_ns=%.0f cpu_ns=%.0f batch_p99.9=%v batch_p99.99=%v batch_max=%v peak_memory_bytes=%.1f written_bytes=%.0f",
		float64(loopTime)/recordCount, float64(after.wallTime.Sub(before.wallTime))/recordCount, float64(after.cpuTime-before.cpuTime)/recordCount,
		durations[len(durations)*999/1000], durations[len(durations)*9999/10000], durations[len(durations)-1],
		float64(after.peakMemorySize-before.peakMemorySize)/recordCount, float64(after.writtenSize-before.writtenSize)/recordCount)
	return nil
}

// measureReopen leaves the stores open.
func (b *benchmark) measureReopen() error {
	if err := evictPageCache(b.directory); err != nil {
		return err
	}
	start := time.Now()
	if err := b.openStores(); err != nil {
		return err
	}
	fmt.Printf(" cold_reopen=%v", time.Since(start).Round(time.Millisecond))
	if err := b.closeStores(); err != nil {
		return err
	}
	start = time.Now()
	err := b.openStores()
	fmt.Printf(" warm_reopen=%v peak_memory_mib=%d", time.Since(start).Round(time.Millisecond), readUsage().peakMemorySize>>20)
	return err
}

// measureHits also verifies a sample of the stored values.
func (b *benchmark) measureHits() error {
	var generator recordGenerator
	var start time.Time
	for range 2 { // The first pass fills the page cache.
		random := rand.New(rand.NewPCG(0, 0))
		start = time.Now()
		for range sampleCount {
			index := random.IntN(b.batchCount * batchSize)
			generator.generateRecord(index)
			value, err := b.stores[index/batchSize%storeCount].get(generator.key)
			if err != nil {
				return err
			}
			if !bytes.Equal(value, generator.value) {
				return fmt.Errorf("key=%s: value=%x, expected %x", generator.key, value, generator.value)
			}
		}
	}
	fmt.Printf(" hit_ns=%d", time.Since(start).Nanoseconds()/sampleCount)
	return nil
}
