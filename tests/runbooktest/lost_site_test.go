//go:build runbook

package runbooktest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const exitRefused, exitClosed = 2, 7

func formatOrderLine(id, pool string, quantity int) string {
	units := fmt.Sprintf(`"pool":%q,"quantity":%d`, pool, quantity)
	return fmt.Sprintf(`{"id":%q,%s,"outcome":"granted","state":"confirmed","remaining":%d,"version":1,"request":{%[2]s}}`, id, units, quantity)
}

// writeRecords saves the first order of the docs, the load's acknowledged grants, and extraLines.
func (f *fixture) writeRecords(extraLines ...string) {
	lines := []string{formatOrderLine("@fra:order-1", "show-1", 2)}
	for _, source := range idSources {
		for _, id := range f.load.listGrantedIDs(source) {
			lines = append(lines, formatOrderLine(id, "show-1", 1))
		}
	}
	f.requireNoError(os.WriteFile(filepath.Join(f.directory, "cluster/orders.jsonl"), []byte(strings.Join(append(lines, extraLines...), "\n")), 0o600))
}

func (f *fixture) settleFromRecords(extraLines ...string) {
	f.t.Helper()
	f.waitForSymptom("wait for the settlement", "`escrowd cluster settle --orders FILE`", "#recover-and-settle")
	f.writeRecords(extraLines...)
	f.runBlock("Settle", "settled every pool")
}

func (f *fixture) replaceLostSite() {
	f.t.Helper()
	f.load.isOutage.Store(true)
	f.powerOff(fraNodes...)
	f.links.HealAll()
	f.waitForSales("iad", "sin")
	f.waitForSymptom("`escrowd cluster recover --site fra`")
	f.prepareHosts("4.1", "4.2", "4.3")
	f.runBlock("Lost site")
	f.runBlock("Recover", "fra/0 1 true", "fra/1 1 true", "fra/2 1 true")
}

// startFormerMachines boots the replaced hosts of fra's nodes, with their old directories and configuration. It checks that they
// sell nothing. They run until the test ends.
func (f *fixture) startFormerMachines(nodeIndexes ...int) {
	f.t.Helper()
	for _, index := range nodeIndexes {
		name, host := fraNodes[index], fmt.Sprintf("%s1.%d", f.network, index+1)
		f.requireNoError(os.Rename(f.getHostPath(host)+".off", f.getHostPath(host)))
		f.createSharedMemory(f.getHostPath(host))
		successor, _ := f.processes.LoadAndDelete(name)
		f.requireNoError(f.startUnit(host, name))
		former, _ := f.processes.Swap(name, successor)
		f.t.Cleanup(func() {
			_ = former.(*process).Kill() // It may have exited.
			<-former.(*process).exited
		})
	}
	for _, index := range nodeIndexes {
		f.waitForResult(fmt.Sprintf(`curl -sS --cacert "$ESCROWD_CA_FILE" -H "Authorization: Bearer $ESCROWD_TOKEN" `+
			`https://127.0.1.%d:7400/v1/grants -d '{"id":"@fra/%d:former","pool":"show-1","quantity":1}'`, index+1, index), 0, `"status":503`)
	}
}

func TestLostSiteThatWasCutOff(t *testing.T) {
	f := startFixture(t)
	requireStep := func(script string, exitCode int, fragments ...string) {
		t.Helper()
		f.requireResult(f.runAsOperator(script), exitCode, fragments...)
	}
	requireStep("escrowd pool create parking 90; escrowd grant create parking 7 --id @sin:order", 0)
	f.cutOffSite()
	const cart = "escrowd grant create show-1 3 parking 5 --id @fra:cart --ttl 1h"
	requireStep("export ESCROWD_URL=https://127.0.1.1:7400;"+cart+"; escrowd grant confirm @fra:cart; escrowd grant create parking 2 --id @fra:hold --ttl 1h", 0)
	f.waitForSales(proxySource, "fra")
	f.replaceLostSite()

	f.runBlock("Recover", "fra/0 1 true")
	requireStep("escrowd grant create parking 1 --id @fra/0.1:early", 0, "granted")
	requireStep(cart+" --timeout 2s", exitDegraded, "recovering")
	requireQuarantine := func() {
		t.Helper()
		f.waitForResult("escrowd pool audit show-1 --json", 0, `"quarantined":`)
		// The creation of parking can be among the lost commits. Its quarantine is then negative.
		f.waitForResult(`{ escrowd pool audit parking --json || true; } | grep -E '"quarantined":([0-9]+,"complete":true,"balanced":true|-[0-9]+,"complete":false,"balanced":false)'`, 0)
	}
	requireQuarantine()
	f.writeRecords(`{"id":"@fra:cart","outcome":"sold_out","request":{}}`)
	requireStep("escrowd cluster settle --orders orders.jsonl", 1, "orders.jsonl:", "pool is required")
	f.writeRecords(formatOrderLine("@fra:cart", "parking", 83))
	requireStep("escrowd cluster settle --orders orders.jsonl", exitRefused, `pool="parking" has surplus=-`)
	requireQuarantine()

	requireStep("escrowd cluster settle --calls calls.jsonl", 1, "--calls was replaced by --orders")
	f.settleFromRecords(
		fmt.Sprintf(`{"id":"@fra:hold","pool":"parking","quantity":2,"outcome":"granted","state":"held","remaining":2,"expires_at":%q,"version":1,`+
			`"request":{"pool":"parking","quantity":2,"ttl_ms":3600000}}`, time.Now().Add(time.Hour).Format(time.RFC3339)),
		`{"id":"@fra:cart","outcome":"granted","state":"confirmed","items":[{"pool":"parking","quantity":5,"remaining":5},{"pool":"show-1","quantity":3,"remaining":3}],"version":2,`+
			`"request":{"items":[{"pool":"show-1","quantity":3},{"pool":"parking","quantity":5}],"ttl_ms":3600000}}`)
	f.runBlock("Settle", "No shard waits")
	f.startFormerMachines(0, 1, 2)
	requireStep(cart+"; escrowd grant get @fra:cart; escrowd grant confirm @fra:hold", 0, "confirmed")
	requireStep("escrowd grant create parking 76 --id @iad:excess", exitRefused, "sold_out")
	requireStep("escrowd grant release @fra:cart; escrowd grant create parking 80 --id @fra:rest", 0)
	requireStep("escrowd grant create parking 1 --id @sin:late", exitRefused, "sold_out")
	f.verifyRecovery()
}

func TestLostSiteWithoutRecords(t *testing.T) {
	f := startFixture(t)
	f.requireResult(f.runAsOperator("escrowd pool create parking 90; escrowd grant create parking 7 --id @sin:order"), 0)
	f.replaceLostSite()
	f.runBlock("Settle without records", "assumed-sold")
	f.waitUntilHealthy()
	f.requireResult(f.runAsOperator(`id=$(escrowd pool export parking | grep -o '@fra/[0-9]:assumed-sold\S*')
		escrowd grant release $id; escrowd grant create parking 83 --id @fra:rest`), 0)
	f.requireResult(f.runAsOperator("escrowd grant create parking 1 --id @sin:late"), exitRefused, "sold_out")
}

func TestRetireRegion(t *testing.T) {
	f := startFixture(t)
	f.prepareHosts("4.1", "4.2", "4.3")
	f.runBlock("Retire a region")
	f.verifyRecovery()
}
