// Package storagetest provides crash scenarios and file fixtures for the tests of the storage packages.
package storagetest

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

// NewRandom returns a generator that depends only on seed.
func NewRandom(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 0)) }

// GenerateBytes returns up to maxSize random bytes, with short results more likely.
func GenerateBytes(random *rand.Rand, maxSize int) []byte {
	data := make([]byte, random.IntN(1+random.IntN(maxSize+1)))
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

// RequireNoError stops the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	RequireError(t, err, nil)
}

// RequireError stops the test unless actual wraps expected.
func RequireError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error=%v, expected %v", actual, expected)
	}
}

// WriteFile writes data at the start of name, and syncs it.
func WriteFile(t testing.TB, fs disk.FS, name string, data []byte) {
	t.Helper()
	file, err := fs.OpenFile(name)
	RequireNoError(t, err)
	RequireNoError(t, errors.Join(disk.WriteAndSync(file, data, 0), file.Close()))
}

// OpenTemporaryDirectory returns a real directory that is removed after the test.
func OpenTemporaryDirectory(t testing.TB) *disk.Directory {
	t.Helper()
	directory, err := disk.OpenDirectory(t.TempDir())
	RequireNoError(t, err)
	t.Cleanup(func() { directory.Close() })
	return directory
}

// CrashScenario runs a seeded workload through several process lifetimes, with
// ambient faults always injected, and returns the first violation.
type CrashScenario func(random *rand.Rand, ambient disk.Faults) error

// CheckCrashScenario also verifies that the scenario detects a missing fsync.
func CheckCrashScenario(t *testing.T, scenario CrashScenario) {
	const seedCount = 300
	for seed := range seedCount {
		if err := scenario(NewRandom(seed), disk.Faults{}); err != nil {
			t.Fatalf("seed=%d: %v", seed, err)
		}
	}
	for seed := range seedCount {
		if scenario(NewRandom(seed), disk.Faults{IgnoreSync: true}) != nil {
			return
		}
	}
	t.Fatal("no seed detected Faults.IgnoreSync")
}

// InjectRandomFault occasionally starts a fault, and often ends a transient one.
func InjectRandomFault(fs *disk.MemoryFS, random *rand.Rand, faults disk.Faults) {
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

// EndProcess simulates either a power loss or a killed process.
func EndProcess(fs *disk.MemoryFS, random *rand.Rand, ambient disk.Faults) {
	if random.IntN(3) == 0 {
		fs.Restart()
	} else {
		fs.Crash(random)
	}
	fs.SetFaults(ambient)
}
