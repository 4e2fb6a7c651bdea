package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/testing/longtest"
	"github.com/escrowd/escrowd/internal/tools/bench"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

// TestMain lets a dev cluster run the test binary as its nodes, and bench as its proxies.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		err := NewRootCommand().ExecuteContext(ctx)
		stop()
		os.Exit(GetExitCode(err))
	}
	m.Run()
}

// writeWorkload writes a small on-sale, with every kind of call, to workload.json in a new
// working directory.
func writeWorkload(t *testing.T, seconds int, faults string) {
	t.Helper()
	t.Chdir(t.TempDir())
	text := fmt.Sprintf(`{"cluster": {"sites": 3, "nodes_per_site": 3, "rtt_ms": 20},
		"pools": [{"count": 1, "limit": %d}, {"count": 5, "limit": 10000}], "duration_s": %d, "faults": [%s],
		"streams": [{"rate": 300, "pools": {"zipf": 1}, "quantity_weights": {"1": 1, "4": 1},
			"foreign_id_fraction": 0.05, "duplicate_fraction": 0.1, "release_fraction": 0.2, "release_delay_s": [0, 2],
			"hold_fraction": 0.2, "hold_ttl_s": 1, "confirm_fraction": 0.7, "confirm_delay_s": [0.5, 1.2]},
			{"rate": 60, "extra_items": [{"zipf": 1}, {}], "duplicate_fraction": 0.1, "release_fraction": 0.2, "release_delay_s": [0, 2],
			"hold_fraction": 0.7, "hold_ttl_s": 0.6, "extend_fraction": 0.7, "confirm_fraction": 0.7, "confirm_delay_s": [0.3, 1]}]}`, 120*seconds, seconds, faults)
	if err := os.WriteFile("workload.json", []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestPromisesHoldUnderEveryFault(t *testing.T) {
	longtest.SkipByDefault(t)
	writeWorkload(t, 10, `
		{"at_s": 1, "for_s": 2, "action": "pause", "site": 0, "nodes": [1]},
		{"at_s": 1, "for_s": 1, "action": "wipe", "site": 1, "nodes": [0]},
		{"at_s": 2, "for_s": 1, "action": "rollback", "site": 2, "nodes": [2], "age_s": 1.5},
		{"at_s": 2, "for_s": 3, "action": "cut", "sites": [0, 1], "one_way": true},
		{"at_s": 4, "for_s": 2, "action": "partition", "groups": [[0], [1], [2]]},
		{"at_s": 8, "for_s": 1, "action": "kill", "site": 0, "nodes": [0, 1, 2]},
		{"at_s": 8, "for_s": 1, "action": "kill", "site": 1, "nodes": [0, 1, 2]},
		{"at_s": 8, "for_s": 1, "action": "kill", "site": 2, "nodes": [0, 1, 2]}`)
	checkCommandLine(t, "bench workload.json --work-dir . --plot plot.svg --history history.gz", false, "Verdict: PASS")
	if entries, _ := os.ReadDir("."); len(entries) != 3 {
		t.Errorf("the directory holds %v, expected only the workload, the plot and the history", entries)
	}
}

func TestOrdersKeepThePromisesUnderFaults(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Chdir(t.TempDir())
	const traffic = `"rate": 100, "quantity_weights": {"1": 1, "4": 1}, "duplicate_fraction": 0.1, "release_fraction": 0.2, "release_delay_s": [0, 1],
		"hold_fraction": 0.3, "hold_ttl_s": 1, "extend_fraction": 0.5, "confirm_fraction": 0.7, "confirm_delay_s": [0.3, 1.2]`
	text := fmt.Sprintf(`{"cluster": {"sites": 2, "nodes_per_site": 3, "rtt_ms": 20}, "duration_s": 5,
		"pools": [{"count": 4, "limit": 150}, {"count": 1, "limit": 2000}, {"count": 1, "limit": 1000, "parent": 4}, {"count": 4, "limit": 300, "parent": 5}],
		"streams": [{%[1]s, "pools": {"count": 1}, "any_of": 4, "min_quantity": 2}, {%[1]s, "pools": {"first": 6, "count": 2}, "any_of": 3},
			{%[1]s, "pools": {"first": 6, "count": 3}, "exchange_fraction": 0.8}],
		"faults": [{"at_s": 1, "for_s": 1, "action": "kill", "site": 0, "nodes": [1]}, {"at_s": 2.5, "for_s": 1, "action": "partition", "groups": [[0], [1]]}]}`, traffic)
	if err := os.WriteFile("workload.json", []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	checkCommandLine(t, "bench workload.json --work-dir .", false, "Verdict: PASS")
}

func TestSplitRun(t *testing.T) {
	longtest.SkipByDefault(t)
	writeWorkload(t, 2, "")
	cluster, err := bench.StartCluster(t.Context(), &workload.Cluster{SiteCount: 3, NodesPerSite: 3}, ".", devcluster.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Stop(false) //nolint:errcheck // The test's own cleanup removes the directory.
	common := " workload.json --run split --dir " + cluster.Directory
	checkCommandLine(t, "bench setup"+common, false, "pool=split-0 site=fra broker=fra-")
	checkCommandLine(t, "bench setup"+common, true, "run=split was used before")
	checkCommandLine(t, "bench audit"+common+" --output early-audit", false, "")
	startAt := time.Now().Unix() + 5
	results := make(chan error)
	if err := os.WriteFile("parts.pid", fmt.Append(nil, os.Getpid()), 0o600); err != nil {
		t.Fatal(err)
	}
	steps := []string{
		"part --driver http --part 1/2 --output http", "part --driver client --part 2/2 --output client",
		"sample --machine sender --pid-dir . --drain-timeout 1ms --output samples",
	}
	for _, step := range steps {
		go func() {
			root := NewRootCommand()
			root.SetArgs(strings.Fields(fmt.Sprintf("bench %s%s --start-at %d", step, common, startAt)))
			root.SetErr(t.Output())
			results <- root.ExecuteContext(t.Context())
		}()
	}
	for range steps {
		if err := <-results; err != nil {
			t.Error(err)
		}
	}
	checkCommandLine(t, "bench audit"+common+" --output audit", false, "")
	checkCommandLine(t, "bench merge http client audit --json", false, `"passed":true`)
	checkCommandLine(t, "bench merge http samples client audit --json", false, `"machines":[{"name":"sender","group":"load machines"`)
	checkCommandLine(t, "bench merge http client audit", false, "shards (9)")
	checkCommandLine(t, "bench sample"+common+" --start-at 1 --pid-dir missing --output samples", true, "--pid-dir=missing")
	checkCommandLine(t, "bench merge http audit", true, "site=fra has parts=[1/2]")
	checkCommandLine(t, "bench merge http client", true, "lack the audit")
	checkCommandLine(t, "bench merge http client early-audit", true, "before the traffic ended")
	checkCommandLine(t, "bench merge http client audit --summary", false, "verdict=PASS")
	checkCommandLine(t, "bench merge http client audit --summary", false, " confirms_p99=")
	checkCommandLine(t, "bench merge workload.json", true, "not a complete record")

	// A grant that is not in the history must fail the run.
	checkCommandLine(t, "grant create split-1 5000 --url "+cluster.FormatURL(cluster.ListAddresses(0)[0]), false, "granted")
	checkCommandLine(t, "bench audit"+common+" --output audit", false, "")
	checkCommandLine(t, "bench merge http client audit", true, "no leaked unit")
}

func TestBenchRejectsBadArguments(t *testing.T) {
	writeWorkload(t, 1, "")
	for line, expected := range map[string]string{
		"bench missing.json":                   "missing.json",
		"bench workload.json --driver grpc":    `--driver="grpc"`,
		"bench workload.json --ids random":     `--ids="random"`,
		"bench workload.json --clients 2":      "--clients=2 does not apply",
		"bench workload.json --scale 0":        "scale=0",
		"bench workload.json --run a/b":        "--run",
		"bench workload.json --dir .":          "no dev cluster",
		"bench workload.json --try-timeout 0s": "--try-timeout=0s",
		"bench setup workload.json --run a":    "[dir config]",
	} {
		checkCommandLine(t, line, true, expected)
	}
	if _, err := workload.Parse(demoWorkload); err != nil {
		t.Errorf("demo.json: %v", err)
	}
}
