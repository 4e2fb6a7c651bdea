package poolview

import (
	"sync"
	"time"
)

const (
	// minUpkeepPause is above the resolution of timers.
	minUpkeepPause = 2 * time.Millisecond
	// maxUpkeepPause exceeds the work of any page. A longer turn has waited for the CPU, which others then had.
	maxUpkeepPause = 20 * time.Millisecond
)

// The gates are global because all tables of a process share its threads with the buyers. A site's totals are a sixth of an
// aggregator's work, but every site's statuses need them, so they do not queue behind the cluster's.
var siteUpkeep, clusterUpkeep upkeepGate

// upkeepGate lets one goroutine at a time encode or apply a page, and then none for as long as that took. Its pages thus take
// at most half of one thread. Beyond that the tables lag, and each page merges more changes.
type upkeepGate struct {
	mutex sync.Mutex
	// owedPause is guarded by the mutex.
	owedPause time.Duration
}

// runTurn must precede the lock of any table. Its caller does not wait for the pause.
func (gate *upkeepGate) runTurn(work func()) {
	gate.mutex.Lock()
	startedAt := time.Now()
	work()
	if gate.owedPause += time.Since(startedAt); gate.owedPause < minUpkeepPause {
		gate.mutex.Unlock()
		return
	}
	pause := min(gate.owedPause, maxUpkeepPause)
	gate.owedPause = 0
	time.AfterFunc(pause, gate.mutex.Unlock)
}
