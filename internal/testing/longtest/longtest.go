// Package longtest keeps sweeps and slow tests out of `go test ./...`. `make test-long` runs them.
package longtest

import (
	"os"
	"testing"
)

// Variable is the environment variable that enables the long tests, if it is 1.
const Variable = "ESCROWD_LONG_TESTS"

func isEnabled() bool { return os.Getenv(Variable) == "1" }

// SkipByDefault skips the test unless the long tests are enabled.
func SkipByDefault(tb testing.TB) {
	tb.Helper()
	if !isEnabled() {
		tb.Skipf("a long test: set %s=1, or run make test-long", Variable)
	}
}

// SelectSweep returns full if the long tests are enabled, and otherwise sample. Both are seed counts or lists of cases.
func SelectSweep[T any](sample, full T) T {
	if isEnabled() {
		return full
	}
	return sample
}

// SampleSeeds returns seedCount if the long tests are enabled, and otherwise a sixteenth of it, rounded up.
func SampleSeeds(seedCount uint64) uint64 { return SelectSweep((seedCount+15)/16, seedCount) }
