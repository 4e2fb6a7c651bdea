// Package fakeclock runs tests on the clock of testing/synctest, so that no time limit depends on the machine's speed.
package fakeclock

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// RunTest is synctest.Test on one thread. GOMAXPROCS is global, so t must not be a parallel test.
func RunTest(t *testing.T, test func(*testing.T)) {
	t.Helper()
	// Timers that fire concurrently in one bubble crash the race detector: https://go.dev/issue/78156.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test) //nolint:forbidigo // The only caller.
}
