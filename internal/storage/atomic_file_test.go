package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
	"github.com/escrowd/escrowd/internal/storage/wal"
	"github.com/escrowd/escrowd/internal/testing/storagetest"
)

func TestAtomicFileSurvivesCrashes(t *testing.T) {
	storagetest.CheckCrashScenario(t, func(random *rand.Rand, ambient disk.Faults) error {
		fs := disk.NewMemoryFS()
		fs.SetFaults(ambient)
		var expected []byte // nil until the file exists
		for range 10 {
			payload := storagetest.GenerateBytes(random, 3000)
			fs.HaltAfter(random.IntN(7))
			if storage.WriteAtomicFile(fs, "state", payload) == nil {
				expected = payload
			}
			storagetest.EndProcess(fs, random, ambient)
			actual, err := storage.ReadAtomicFile(fs, "state")
			if expected == nil && errors.Is(err, os.ErrNotExist) {
				continue
			}
			if err != nil {
				return err
			}
			if !bytes.Equal(actual, expected) && !bytes.Equal(actual, payload) {
				return fmt.Errorf("payload of size=%d is neither the previous nor the new one", len(actual))
			}
			expected = actual
		}
		return nil
	})
}

func TestAtomicFileDetectsEveryBitFlip(t *testing.T) {
	const payload = "payload"
	fs := disk.NewMemoryFS()
	storagetest.RequireNoError(t, storage.WriteAtomicFile(fs, "state", []byte(payload)))
	for bit := range 8 * (storage.FileHeaderSize + len(payload) + storage.ChecksumSize) {
		damaged := fs.Clone()
		damaged.FlipBit("state", int64(bit/8), bit%8)
		_, err := storage.ReadAtomicFile(damaged, "state")
		storagetest.RequireError(t, err, storage.ErrCorrupt)
	}
}

func TestUnknownVersionIsNotCorruption(t *testing.T) {
	fs, executor := disk.NewMemoryFS(), &disk.QueueExecutor{}
	storagetest.WriteFile(t, fs, "state", storagetest.EncodeFutureHeader(storage.AtomicFileMagic))
	storagetest.WriteFile(t, fs, "records", storagetest.EncodeFutureHeader(storage.RecordStoreMagic))
	storagetest.WriteFile(t, fs, "wal-0000000000000001.log", storagetest.EncodeFutureHeader(storage.WALMagic))
	_, fileErr := storage.ReadAtomicFile(fs, "state")
	_, storeErr := recordlog.Open(fs, executor, "records", recordlog.Options{DurableLength: 100})
	_, _, walErr := wal.Open(fs, executor, wal.Options{KeepValidPrefix: true}, nil)
	for _, err := range []error{fileErr, storeErr, walErr} {
		if !errors.Is(err, storage.ErrUnsupportedVersion) || errors.Is(err, storage.ErrCorrupt) {
			t.Errorf("error=%v, expected only ErrUnsupportedVersion", err)
		}
	}
}

func FuzzReadAtomicFile(f *testing.F) {
	f.Add(storage.EncodeFileHeader(storage.AtomicFileMagic, storage.FormatVersion))
	f.Add(storage.AppendChecksum(append(storage.EncodeFileHeader(storage.AtomicFileMagic, storage.FormatVersion), "payload"...)))
	f.Fuzz(func(t *testing.T, data []byte) {
		fs := disk.NewMemoryFS()
		storagetest.WriteFile(t, fs, "state", data)
		payload, err := storage.ReadAtomicFile(fs, "state")
		if err != nil {
			return
		}
		storagetest.RequireNoError(t, storage.WriteAtomicFile(fs, "state", payload))
		if encoded, _ := storage.ReadFile(fs, "state"); !bytes.Equal(encoded, data) {
			t.Fatalf("accepted data=%x, which encodes as %x", data, encoded)
		}
	})
}
