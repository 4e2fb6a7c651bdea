package storage

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

func newRandom(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 0)) }

// generateBytes returns up to maxSize random bytes, with short results more likely.
func generateBytes(random *rand.Rand, maxSize int) []byte {
	data := make([]byte, random.IntN(1+random.IntN(maxSize+1)))
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	requireError(t, err, nil)
}

func requireError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error=%v, expected %v", actual, expected)
	}
}

func writeFile(t testing.TB, fs disk.FS, name string, data []byte) {
	t.Helper()
	requireNoError(t, useFile(fs, name, func(file disk.File) error { return disk.WriteAndSync(file, data, 0) }))
}

func encodeFutureHeader(magic string) []byte {
	return encodeFileHeader(magic, formatVersion+1)
}

func openTemporaryDirectory(t testing.TB) *disk.Directory {
	t.Helper()
	directory, err := disk.OpenDirectory(t.TempDir())
	requireNoError(t, err)
	t.Cleanup(func() { directory.Close() })
	return directory
}

// crashScenario runs a seeded workload through several process lifetimes, with
// ambient faults always injected, and returns the first violation.
type crashScenario func(random *rand.Rand, ambient disk.Faults) error

// checkCrashScenario also verifies that the scenario detects a missing fsync.
func checkCrashScenario(t *testing.T, scenario crashScenario) {
	const seedCount = 300
	for seed := range seedCount {
		if err := scenario(newRandom(seed), disk.Faults{}); err != nil {
			t.Fatalf("seed=%d: %v", seed, err)
		}
	}
	for seed := range seedCount {
		if scenario(newRandom(seed), disk.Faults{IgnoreSync: true}) != nil {
			return
		}
	}
	t.Fatal("no seed detected Faults.IgnoreSync")
}

// injectRandomFault occasionally starts a fault, and often ends a transient one.
func injectRandomFault(fs *disk.MemoryFS, random *rand.Rand, faults disk.Faults) {
	switch roll := random.IntN(400); {
	case roll == 0:
		fs.HaltAfter(random.IntN(4))
		return
	case roll == 1:
		faults.FailSync = true
	case roll == 2:
		faults.DiskFull = true
	case roll > 50:
		return
	}
	fs.SetFaults(faults)
}

// endProcess simulates either a power loss or a killed process.
func endProcess(fs *disk.MemoryFS, random *rand.Rand, ambient disk.Faults) {
	if random.IntN(3) == 0 {
		fs.Restart()
	} else {
		fs.Crash(random)
	}
	fs.SetFaults(ambient)
}
