package wal_test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
	"github.com/escrowd/escrowd/internal/storage/wal"
	"github.com/escrowd/escrowd/internal/testing/storagetest"
)

// goroutineExecutor runs done functions on the goroutine that calls runCallback.
type goroutineExecutor struct {
	callbacks    chan func()
	pendingCount int
}

func (e *goroutineExecutor) Submit(work func() error, done func(error)) {
	e.pendingCount++
	go func() {
		err := work()
		e.callbacks <- func() { done(err) }
	}()
}

func (e *goroutineExecutor) runCallback() {
	e.pendingCount--
	(<-e.callbacks)()
}

// writeModeFS replaces OpenDirectFile, to compare the ways of writing a frame.
type writeModeFS struct {
	disk.FS
	openDirectFile func(name string) (disk.File, error)
}

func (fs writeModeFS) OpenDirectFile(name string) (disk.File, error) { return fs.openDirectFile(name) }

type fdatasyncFile struct{ *os.File }

func (file fdatasyncFile) Sync() error        { return syscall.Fdatasync(int(file.Fd())) }
func (fdatasyncFile) GetSize() (int64, error) { return 0, os.ErrInvalid }

// BenchmarkWALFlush measures flush latency. journal/write-ahead-log.md has the results.
func BenchmarkWALFlush(b *testing.B) {
	for _, mode := range []string{"direct", "direct_fdatasync", "buffered", "direct_beside_record_store"} {
		b.Run(mode, func(b *testing.B) {
			path := b.TempDir()
			directory, err := disk.OpenDirectory(path)
			storagetest.RequireNoError(b, err)
			defer directory.Close()
			fs, putCount := writeModeFS{directory, directory.OpenDirectFile}, 0
			switch mode {
			case "direct_fdatasync":
				fs.openDirectFile = func(name string) (disk.File, error) {
					file, err := os.OpenFile(filepath.Join(path, name), os.O_RDWR|os.O_CREATE|syscall.O_DIRECT, 0o600)
					return fdatasyncFile{file}, err
				}
			case "buffered":
				fs.openDirectFile = directory.OpenFile
			case "direct_beside_record_store":
				putCount = 100
			}
			measureFlushes(b, fs, putCount)
		})
	}
}

// measureFlushes flushes 1,000 bytes at a time, each after putCount puts of 100 bytes.
func measureFlushes(b *testing.B, fs disk.FS, putCount int) {
	executor, data := &goroutineExecutor{callbacks: make(chan func(), 8)}, make([]byte, 1000)
	log, _, err := wal.Open(fs, executor, wal.Options{}, nil)
	storagetest.RequireNoError(b, err)
	store, err := recordlog.Open(fs, executor, "records", recordlog.Options{})
	storagetest.RequireNoError(b, err)
	var latencies []time.Duration
	for b.Loop() {
		for range putCount {
			storage.ByteOrder.PutUint64(data, uint64(store.GetLength()))
			if err := store.Put(data[:40], data[:52]); err != nil {
				b.Fatal(err)
			}
		}
		start, isFlushed := time.Now(), false
		log.Append(data)
		log.Flush(func(flushErr error) { isFlushed, err = true, flushErr })
		for !isFlushed {
			executor.runCallback()
		}
		latencies = append(latencies, time.Since(start))
		storagetest.RequireNoError(b, err)
		log.RemoveSegmentsBefore(log.GetSegment())
	}
	for executor.pendingCount > 0 {
		executor.runCallback()
	}
	storagetest.RequireNoError(b, log.Close())
	storagetest.RequireNoError(b, store.Close())
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64(latencies[len(latencies)*999/1000].Microseconds()), "p99.9-µs")
}
