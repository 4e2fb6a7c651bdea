//go:build runbook

package runbooktest

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/node"
)

func TestFirstStartOnOneMachine(t *testing.T) {
	f := newFixture(t)
	file, err := config.Load(filepath.Join(f.directory, "cluster", config.FileName))
	f.requireNoError(err)
	t.Cleanup(func() { f.requireNoError(node.RemoveWatermarks(node.DefaultWatermarkDirectory, file.Cluster)) })
	f.requireResult(f.runAsOperator("trap 'kill $(jobs -p); wait' EXIT\n"+f.getBlock("On one machine")+f.getBlock("First start")), 0, `"granted"`)

	// The rolling restart needs units, so the directories move to hosts.
	f.prepareHosts(initialHosts...)
	f.requireResult(f.runAsOperator(`for node in $(list_nodes); do mv data/$node $HOST_ROOTS/$(get_host $node)/var/lib/escrowd/; done`), 0)
	f.runBlock("With systemd 2")
	f.waitUntilHealthy()
	f.waitForResult("escrowd grant get @fra:order-1", 0, "granted")
	f.startLoad()
	f.verifyRecovery()
}

func TestUpgradeWithFullStop(t *testing.T) {
	f := startFixture(t)
	f.load.isOutage.Store(true)
	f.runBlock("Upgrade")
	f.waitUntilHealthy()
	supported := protocol.SupportedVersions
	f.runBlock("Rolling upgrades", fmt.Sprint("CLUSTER VERSION ", supported.Max))
	f.waitForResult("escrowd cluster status", 0, fmt.Sprintf("CLUSTER VERSION SUPPORTED NODES %d %d-%[1]d 9", supported.Max, supported.Min))
	version := strings.Fields(f.runShell("escrowd version").output)[1]
	f.waitForResult("escrowd cluster status | grep ^sin-2", 0, "ready "+version)
	f.waitForResult(`curl -s --cacert credentials/ca.pem -H "Authorization: Bearer $ESCROWD_TOKEN" https://127.0.1.1:7400/metrics`,
		0, `escrowd_build_info{version="`+version+`"} 1`)
	f.verifyRecovery()
}

func TestAddDrainAndRemove(t *testing.T) {
	f := startFixture(t)
	f.prepareHosts("1.4")
	f.runBlock("Add, drain and remove nodes")
	f.waitForResult("escrowd cluster status | grep ^fra-3", 0, "fra/0,fra/1,fra/2 ready")
	f.verifyRecovery()
}

func TestTokenRotation(t *testing.T) {
	f := startFixture(t)
	f.runBlock("Tokens")
	const readAtEveryNode = "for node in $(list_nodes); do escrowd pool get show-1 --url https://$(get_address $node) --token-file "
	f.waitForResult(readAtEveryNode+"private/sell-2.token; done", 0)
	f.load.token.Store(f.readFile("cluster/private/sell-2.token"))
	f.waitForSales(idSources...)
	f.runBlock("Tokens 2")
	f.waitForResult(readAtEveryNode+"private/sell.token; done", 5, "unauthorized")
	f.verifyRecovery()
}

func TestRevocationInALinkedTokensFileReachesTheNodes(t *testing.T) {
	f := startFixture(t)
	const readPool = "escrowd pool get show-1 --token-file private/reader.token"
	f.requireResult(f.runAsOperator("escrowd token issue reader --role read >private/reader.token; copy_files"), 0)
	f.waitForResult(readPool, 0)
	f.requireResult(f.runAsOperator("mv credentials/tokens.toml private/; ln -s ../private/tokens.toml credentials/; escrowd token revoke reader; copy_files"), 0)
	f.waitForResult(readPool, 5, "unauthorized")
}

func TestCertificateRenewalAndCAReplacement(t *testing.T) {
	f := startFixture(t)
	f.requireResult(f.runAsOperator("cp credentials/ca.pem old-ca.pem"), 0)
	f.runBlock("Certificates")
	f.runBlock("Replace the CA")
	f.waitForResult("cat ../proxy.log", 0, "CA file loaded")
	f.runBlock("Replace the CA 2")
	f.verifyRecovery()
	f.requireResult(f.runAsOperator("escrowd cluster status --ca-file old-ca.pem"), 1, "unknown authority")
}

func TestPoolChangesAreLoggedWithTheTokenName(t *testing.T) {
	f := startFixture(t)
	f.requireResult(f.runAsOperator("escrowd token issue on-call --role admin >private/on-call.token; copy_files"), 0)
	for _, command := range []string{"create show-2 10", "adjust show-2 --delta -3 --id fewer", "delete show-2 --force"} {
		f.waitForResult("escrowd pool "+command+" --token-file private/on-call.token", 0)
	}
	f.waitForResult(`grep -h '"token_name":"on-call"' ../*.log`, 0,
		`"msg":"pool adjustment"`, `"pool":"show-2","id":"fewer","delta":-3,"status":20`, `"msg":"pool deletion"`, `"pool":"show-2","force":true,"status":20`)
	f.requireResult(f.runAsOperator("grep -F -f private/on-call.token ../*.log"), 1)
}
