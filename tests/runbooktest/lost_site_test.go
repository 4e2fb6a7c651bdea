//go:build runbook

package runbooktest

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
)

const (
	exitRefused = 2
	exitClosed  = 7
)

func TestLostSite(t *testing.T) {
	const limit, orderUnits, cartUnits = 60000, 5, 3
	f := startFixture(t)
	const order, cart = "escrowd grant create show-1 5 --id @iad:order", "escrowd grant create show-1 3 parking 7 --id @sin:cart"
	f.requireResult(f.runAsOperator("escrowd pool create parking 100;"+order+";"+cart), 0)
	f.load.isOutage.Store(true)
	f.powerOff(fraNodes...)
	f.waitForSales("iad", "sin")
	f.requireResult(f.runAsOperator("list_nodes() { echo {iad,sin}-{0,1,2}; }\n"+f.getBlock("Rolling restart")), 0)
	f.waitForSales("iad", "sin")
	f.load.stopWorkers()

	// The application's records. Each worker may have one request without a response.
	lostUnits, acknowledgedUnits := 2+len(idSources), 2+orderUnits+cartUnits
	for _, source := range idSources {
		for _, id := range f.load.listGrantedIDs(source) {
			if acknowledgedUnits++; strings.HasPrefix(id, "@fra") {
				lostUnits++
			}
		}
	}
	functions := f.getBlock("Sell the stranded units")
	sellStrandedUnits := fmt.Sprintf("limit=%d lost_units=%d\n", limit, lostUnits) + f.getBlock("Sell the stranded units 2")
	f.requireResult(f.runAsOperator(functions+sellStrandedUnits+"declare -p successor surviving_units >variables.sh"), 0)
	f.requireNoError(f.load.checkExport(f.readFile("cluster/survivors.jsonl"), "iad", "sin"))
	requireStep := func(script string, exitCode int, fragments ...string) {
		t.Helper()
		f.requireResult(f.runAsOperator(functions+"source variables.sh\n"+script), exitCode, fragments...)
	}
	requireStep("escrowd grant create show-1 1 --id @iad:closed", exitClosed)
	requireStep(order+";"+cart, 0, "granted")
	requireStep("escrowd grant create $successor 5 --id @iad:order", exitRefused, "id_conflict")

	// Nothing is oversold, and only the requests without a response are undersold.
	requireStep(fmt.Sprint("escrowd grant create $successor --id @sin:excess ", limit-acknowledgedUnits+1), exitRefused, "sold_out")
	requireStep(fmt.Sprintf("rest=$((%d - surviving_units)); test $rest -ge %d; escrowd grant create $successor $rest --id @sin:rest",
		limit-lostUnits, limit-acknowledgedUnits-2*len(idSources)), 0)
	requireStep("escrowd grant create $successor 1 --id @iad:late", exitRefused, "sold_out")

	requireStep("escrowd grant release @iad:order; escrowd grant release @sin:cart\n"+sellStrandedUnits, 0)
	requireStep(fmt.Sprint("escrowd grant create $successor --id @iad:resale ", orderUnits+cartUnits), 0)
	requireStep("escrowd grant create $successor 1 --id @sin:last", exitRefused, "sold_out")
	requireStep(sellStrandedUnits+"escrowd grant create $successor 1 --id @sin:repeated", exitRefused, "sold_out")

	f.stopProcesses(syscall.SIGKILL, "sin-0", "sin-1")
	requireStep("close_pool parking fra", 1)
	requireStep("count_surviving_units show-1 fra", 1)
}
