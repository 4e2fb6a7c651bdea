package storage

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/escrowd/escrowd/internal/storage/disk"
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
			if WriteAtomicFile(fs, "state", payload) == nil {
				expected = payload
			}
			storagetest.EndProcess(fs, random, ambient)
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
	storagetest.RequireNoError(t, WriteAtomicFile(fs, "state", []byte(payload)))
	for bit := range 8 * (FileHeaderSize + len(payload) + ChecksumSize) {
		damaged := fs.Clone()
		damaged.FlipBit("state", int64(bit/8), bit%8)
		_, err := ReadAtomicFile(damaged, "state")
		storagetest.RequireError(t, err, ErrCorrupt)
	}
}

func TestUnknownVersionIsNotCorruption(t *testing.T) {
	fs := disk.NewMemoryFS()
	storagetest.WriteFile(t, fs, "state", EncodeFileHeader(AtomicFileMagic, FormatVersion+1))
	if _, err := ReadAtomicFile(fs, "state"); !errors.Is(err, ErrUnsupportedVersion) || errors.Is(err, ErrCorrupt) {
		t.Errorf("error=%v, expected only ErrUnsupportedVersion", err)
	}
}

func FuzzReadAtomicFile(f *testing.F) {
	f.Add(EncodeFileHeader(AtomicFileMagic, FormatVersion))
	f.Add(AppendChecksum(append(EncodeFileHeader(AtomicFileMagic, FormatVersion), "payload"...)))
	f.Fuzz(func(t *testing.T, data []byte) {
		fs := disk.NewMemoryFS()
		storagetest.WriteFile(t, fs, "state", data)
		payload, err := ReadAtomicFile(fs, "state")
		if err != nil {
			return
		}
		storagetest.RequireNoError(t, WriteAtomicFile(fs, "state", payload))
		if encoded, _ := ReadFile(fs, "state"); !bytes.Equal(encoded, data) {
			t.Fatalf("accepted data=%x, which encodes as %x", data, encoded)
		}
	})
}
