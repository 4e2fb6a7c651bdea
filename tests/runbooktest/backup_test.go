//go:build runbook

package runbooktest

import (
	"os"
	"slices"
	"testing"
)

func TestRestoreWholeCluster(t *testing.T) {
	f := startFixture(t)
	requireStep := func(script string, exitCode int, fragments ...string) {
		t.Helper()
		f.requireResult(f.runAsOperator(script), exitCode, fragments...)
	}
	f.runBlock("Back up", "ADDED BYTES 9")
	requireStep(`escrowd cluster backup ../backup --follow 2>follow.log &
		until grep -q current follow.log; do kill -0 $!; sleep 0.1; done; kill $!; wait $!`, 0)
	requireStep("escrowd pool create parking 90; escrowd grant create show-1 3 parking 5 --id @sin:cart --ttl 1h", 0)
	f.waitForSales(idSources...)
	f.load.stopWorkers()
	f.waitForResult("escrowd cluster backup ../backup", 0, "BYTES 9 0")

	f.load.isOutage.Store(true)
	nodes := slices.Concat(fraNodes, []string{"iad-0", "iad-1", "iad-2", "sin-0", "sin-1", "sin-2"})
	f.powerOff(nodes...)
	f.powerOn(nodes...)
	for _, name := range nodes {
		host := f.findProcess(name).host
		f.requireNoError(os.RemoveAll(f.getHostPath(host, "var/lib/escrowd", name)))
		f.requireNoError(f.startUnit(host, name))
	}
	requireStep("escrowd cluster recover --site fra,iad,sin --from credentials", 1, "has not written it")
	requireStep("escrowd cluster recover --site fra,iad,sin --timeout 1s || { copy_files && escrowd cluster recover --site fra,iad,sin; }", 1, "--from", "--accept-loss")
	f.runBlock("Restore", "fra/0 17 true", "sin/2 17 true")
	requireStep(": >orders.jsonl; escrowd cluster settle --orders orders.jsonl", 1, "is empty")
	requireStep(`echo '{"name":"parking","limit":90,"open":true}' >orders.jsonl; escrowd cluster settle --orders orders.jsonl`, 0, "settled every pool", "closes the")
	requireStep("escrowd grant create show-1 1 --id @fra:early", exitClosed, "pool_closed")
	requireStep("escrowd pool open show-1", 0)
	f.waitUntilHealthy()

	f.waitForResult("escrowd pool export show-1 --json >show-1.jsonl", 0)
	f.requireNoError(f.load.checkExport(f.readFile("cluster/show-1.jsonl"), idSources...))
	requireStep("escrowd grant confirm @sin:cart --durability remote; escrowd grant create parking 85 --id @iad:rest", 0, "confirmed")
	requireStep("escrowd grant create parking 1 --id @fra:late", exitRefused, "sold_out")
	f.waitForResult("escrowd pool audit show-1", 0, "true true")
	f.runBlock("Back up", "ADDED BYTES 9")
}

func TestRemotelyDurableWritesSurviveLostSite(t *testing.T) {
	f := startFixture(t)
	f.runBlock("Remote durability", "confirmed")
	for _, call := range [][2]string{
		{"/v1/grants", `{"id":"@fra:proxied","pool":"show-1","quantity":5,"durability":"remote"}`},
		{"/v1/grants/@fra:proxied/releases", `{"id":"refund","quantity":2,"durability":"remote"}`},
	} {
		f.requireNoError(f.load.postUntilDecided(t.Context(), call[0], call[1], &struct{}{}))
	}
	f.cutOffSite()
	const local = "export ESCROWD_URL=https://127.0.1.1:7400; escrowd grant create show-1 1 --id @fra:cut"
	f.requireResult(f.runAsOperator(local+" --durability remote"), exitDegraded, "copy_unreachable")
	f.requireResult(f.runAsOperator(local), 0, "replayed")
	for path, body := range map[string]string{
		"/v1/batch":                   `{"requests":[{"op":"confirm","grant_id":"@fra:cut","durability":"remote"}]}`,
		"/v1/grants/@fra:cut/confirm": `{"durability":"remote"}`,
	} {
		_, content, err := f.load.postJSON(t.Context(), path, body)
		f.requireNoError(err)
		f.requireResult(shellResult{script: path, output: string(content)}, 0, "copy_unreachable")
	}
	f.replaceLostSite()
	f.runBlock("Settle without records")
	f.waitUntilHealthy()
	f.requireResult(f.runAsOperator("escrowd grant get @fra:paid; escrowd grant get @fra:proxied"), 0, "granted confirmed 2", "granted confirmed 3")
}

func TestBackupFollowsTheOtherShardsWhileASiteIsLost(t *testing.T) {
	f := startFixture(t)
	f.load.isOutage.Store(true)
	f.powerOff(fraNodes...)
	// The timeout exceeds stepTimeout, so the second grant is saved only if no pass waits for the lost shards.
	f.requireResult(f.runAsOperator(`escrowd cluster backup ../backup --follow --timeout 1h &
		trap "kill $!" EXIT
		for id in first-followed second-followed; do
			ESCROWD_URL=https://127.0.2.1:7400 escrowd grant create show-1 1 --id @iad:$id
			until grep -rqs $id ../backup; do kill -0 $!; sleep 0.1; done
		done`), 0)
}
