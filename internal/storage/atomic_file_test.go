package storage

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

func TestAtomicFileSurvivesCrashes(t *testing.T) {
	checkCrashScenario(t, func(random *rand.Rand, ambient disk.Faults) error {
		fs := disk.NewMemoryFS()
		fs.SetFaults(ambient)
		var expected []byte // nil until the file exists
		for range 10 {
			payload := generateBytes(random, 3000)
			fs.HaltAfter(random.IntN(7))
			if WriteAtomicFile(fs, "state", payload) == nil {
				expected = payload
			}
			endProcess(fs, random, ambient)
			actual, err := ReadAtomicFile(fs, "state")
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
	requireNoError(t, WriteAtomicFile(fs, "state", []byte(payload)))
	for bit := range 8 * (FileHeaderSize + len(payload) + ChecksumSize) {
		damaged := fs.Clone()
		damaged.FlipBit("state", int64(bit/8), bit%8)
		_, err := ReadAtomicFile(damaged, "state")
		requireError(t, err, ErrCorrupt)
	}
}

func TestUnknownVersionIsNotCorruption(t *testing.T) {
	fs, executor := disk.NewMemoryFS(), &disk.QueueExecutor{}
	writeFile(t, fs, "state", encodeFutureHeader(AtomicFileMagic))
	writeFile(t, fs, "records", encodeFutureHeader(RecordStoreMagic))
	writeFile(t, fs, formatSegmentName(1), encodeFutureHeader(WALMagic))
	_, fileErr := ReadAtomicFile(fs, "state")
	_, storeErr := OpenRecordStore(fs, executor, "records", RecordStoreOptions{DurableLength: 100})
	_, _, walErr := OpenWAL(fs, executor, WALOptions{KeepValidPrefix: true}, nil)
	for _, err := range []error{fileErr, storeErr, walErr} {
		if !errors.Is(err, ErrUnsupportedVersion) || errors.Is(err, ErrCorrupt) {
			t.Errorf("error=%v, expected only ErrUnsupportedVersion", err)
		}
	}
}

func FuzzReadAtomicFile(f *testing.F) {
	f.Add(EncodeFileHeader(AtomicFileMagic, FormatVersion))
	f.Add(AppendChecksum(append(EncodeFileHeader(AtomicFileMagic, FormatVersion), "payload"...)))
	f.Fuzz(func(t *testing.T, data []byte) {
		fs := disk.NewMemoryFS()
		writeFile(t, fs, "state", data)
		payload, err := ReadAtomicFile(fs, "state")
		if err != nil {
			return
		}
		requireNoError(t, WriteAtomicFile(fs, "state", payload))
		if encoded, _ := ReadFile(fs, "state"); !bytes.Equal(encoded, data) {
			t.Fatalf("accepted data=%x, which encodes as %x", data, encoded)
		}
	})
}
