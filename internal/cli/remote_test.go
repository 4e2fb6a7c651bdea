package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/httpapi"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/longtest"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

type remoteStep struct {
	line     string
	exitCode int
	// expected is a part of the output, in which each run of white space counts as one space.
	expected string
}

func runRemoteSteps(t *testing.T, steps []remoteStep) {
	t.Helper()
	for _, step := range steps {
		err := runRemoteStep(t.Context(), step)
		// The status of a missing pool is never stale.
		if err != nil && step.exitCode == 0 && (strings.HasPrefix(step.line, "pool get") || strings.HasPrefix(step.line, "pool list")) {
			time.Sleep(maxStatusAge)
			err = runRemoteStep(t.Context(), step)
		}
		requireNoError(t, err)
	}
}

func runRemoteStep(ctx context.Context, step remoteStep) error {
	var output strings.Builder
	root := NewRootCommand()
	root.SetArgs(strings.Fields(step.line))
	root.SetOut(&output)
	root.SetErr(&output)
	exitCode := GetExitCode(root.ExecuteContext(ctx))
	if exitCode != step.exitCode || !strings.Contains(strings.Join(strings.Fields(output.String()), " "), step.expected) {
		return fmt.Errorf("escrowd %s: got exit_code=%d and output=%s: expected %d and %q", step.line, exitCode, &output, step.exitCode, step.expected)
	}
	return nil
}

// startRemoteCluster starts the sites fra and iad, and points ESCROWD_URL at fra-0.
func startRemoteCluster(t *testing.T) *devcluster.Cluster {
	basePort, err := devcluster.FindFreePorts(t.Context(), 12)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Directory: t.TempDir(), IsTemporary: true, SiteCount: 2, NodesPerSite: 3, BasePort: basePort, Logger: slog.New(slog.DiscardHandler),
		RoundTrip: func(int, int) time.Duration { return 10 * time.Millisecond },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Stop)
	if err := cluster.WaitUntilReady(ctx); err != nil {
		t.Fatal(err)
	}
	t.Setenv("ESCROWD_URL", cluster.GetManifest().Sites[0].Nodes[0].URL)
	return cluster
}

func TestEveryOperationThroughCommandsAndClient(t *testing.T) {
	longtest.SkipByDefault(t)
	cluster := startRemoteCluster(t)
	runRemoteSteps(t, []remoteStep{
		{"pool get a/b", exitNotFound, "pool_not_found"},
		{"pool create a/b 20 --site-weights fra=3,iad=1", 0, "a/b 20 true"},
		{"pool create a/b 20 --json", 0, `{"name":"a/b","limit":20,"created":false}`},
		{"pool create a/b 21", exitRefused, "pool_exists"},
		{"pool create c many", exitFailure, `LIMIT="many"`},
		{"grant create a/b 10 --id @fra:.. --ttl 1h", 0, "@fra:.. a/b 10 granted held 10"},
		{"grant create a/b 9 --id @fra:..", exitRefused, "id_conflict"},
		{"pool get a/b", 0, "a/b 20 10 10 10 true"},
		{"grant release @fra:.. --quantity 0", exitFailure, "--quantity=0"},
		{"grant release @fra:.. --quantity 3 --id r", 0, "3 7 false"},
		{"grant release @fra:.. --quantity 3 --id r --json", 0, `{"released":3,"remaining":7,"version":2,"replayed":true}`},
		{"grant confirm @fra:..", 0, "granted confirmed 7 -"},
		{"grant create a/b 10 --id @fra:.. --ttl 1h", 0, "replayed: this is the first response"},
		{"grant create a/b 14", exitRefused, "using --id @fra/"},
		{"pool adjust a/b --delta -14", exitRefused, "sold_out"},
		{"pool adjust a/b --delta -3 --id lower --json", 0, `{"id":"lower","delta":-3,"pool":"a/b","replayed":false}`},
		{"grant cancel late", 0, "late - 0 cancelled none"},
		{"grant create a/b 1 --id late", exitRefused, "cancelled"},
		{"grant get unknown", exitNotFound, "grant_not_found"},
		{"grant get @fra:.. --json", 0, `"state":"confirmed","remaining":7`},
		{"pool list", 0, "a/b 17 7 0 10 true"},
		{"pool list --name a/b --name c,d --json", 0, `{"pools":[{"name":"a/b"`},
		{"pool list --prefix b --json", 0, `{"pools":[],"complete":true}`},
		{"pool export a/b --state confirmed", 0, "@fra:.. a/b 10"},
		{"pool export a/b --state open", exitFailure, "must be held"},
		{"__complete pool audit a", 0, "a/b"},
		{"pool audit a/b", 0, "true true"},
		{"pool audit-all --prefix a/", 0, "a/b 17 7 0"},
		{"pool audit-all --prefix b", exitNotFound, `--prefix="b"`},
		{"pool export a/b", 0, "@fra:.. a/b 10 granted confirmed 7"},
		{"pool export a/b --json", 0, `{"id":"@fra:..","pool":"a/b"`},
		{"pool delete a/b", exitRefused, "pool_in_use"},
		{"grant release @fra:..", 0, "7 0 false"},
		{"pool delete a/b", 0, ""},
		{"pool get a/b", exitNotFound, "pool_not_found"},
		{"grant get @fra:..", exitNotFound, "grant_not_found"},
		{"pool create a/b 20", exitRefused, "pool_deleted"},
		{"cluster status --json", 0, `"name":"iad/2"`},
		{"cluster vouch fra-1 fra/0", exitFailure, "can be oversold"},
		{"cluster vouch fra-1 fra/0 --accept-risk", exitRefused, "vouch_refused"},
		{"pool create split 10", 0, ""},
		{"pool create later 10 --opens-at 2999-01-01T10:00:00+01:00", 0, "later 10 true"},
		{"pool create later 10 --opens-at 2999-01-01T10:00:00Z", exitRefused, "pool_exists"},
		{"pool get later", 0, "true false 2999-01-01T09:00:00Z"},
		{"grant create later 1 --id early", exitClosed, "pool_closed"},
		{"pool open later --id first", 0, "first later true false"},
		{"grant create later 1 --id early", 0, "granted"},
		{"pool close later --id first", exitRefused, "id=first was used with other parameters"},
		{"pool close absent", exitNotFound, "pool_not_found"},
	})
	if err := cluster.CutLink("fra", "iad", false); err != nil {
		t.Fatal(err)
	}
	runRemoteSteps(t, []remoteStep{
		{"pool audit split", exitUnavailable, "iad/0 false"},
		{"pool export split --timeout 300ms", exitUnavailable, ""},
		{"pool close later", exitUnavailable, "pending_sites=iad"},
		{"pool open later --id first --json", 0, `{"id":"first","pool":"later","open":false,"replayed":true}`},
		{"grant create later 1", exitClosed, "pool_closed"},
		{"grant create split 10", exitUnavailable, "rights_unreachable"},
		{"grant create split 1 --id @fra:kept", 0, "granted"},
		{"pool audit-all", exitUnavailable, "shards=iad/0,iad/1,iad/2"},
		{"pool export split --partial", exitUnavailable, "@fra:kept split 1 granted confirmed 1 - Error: escrowd: unavailable (home_unreachable): " +
			"the export is incomplete: shards=iad/0,iad/1,iad/2 did not"},
		{"cluster status", exitUnavailable, "unreachable"},
		{"cluster status", exitUnavailable, "shards=iad/0,iad/1,iad/2 unreachable: no node of site=iad responds"},
	})
	for _, name := range []string{"fra-1", "fra-2"} {
		if err := cluster.KillNode(name); err != nil {
			t.Fatal(err)
		}
	}
	runRemoteSteps(t, []remoteStep{
		{"grant get @fra:kept --timeout 3s", exitUnavailable, ""}, // Outlasts the loss of quorum.
		{"cluster status", exitUnavailable, "shards=fra/0,fra/1,fra/2 stopped: no quorum, because voters=fra-1,fra-2 are unreachable"},
	})
}

func TestExamplesSellOut(t *testing.T) {
	nodeURL := startRemoteCluster(t).GetManifest().Sites[0].Nodes[0].URL
	const nodeEnding = `\S+: paid, so the sweeper keeps it\nsold 2 of 6 seats\n$`
	for name, example := range map[string]struct{ url, commandLine, ending string }{
		"go":                     {nodeURL, "go run ../../examples/checkout-go " + t.TempDir(), `sold 2 of 6 seats, by the orders, the feed and the audit\n$`},
		"node":                   {nodeURL, "node ../../examples/checkout-node/checkout.js", nodeEnding},
		"node through the proxy": {startProxyProcess(t, "--url", nodeURL).url, "node ../../examples/checkout-node/checkout.js", nodeEnding},
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("ESCROWD_URL", example.url)
			words := strings.Fields(example.commandLine)
			program, arguments := words[0], words[1:]
			if _, err := exec.LookPath(program); err != nil {
				t.Skip(err)
			}
			output, err := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput()
			const soldOut = `\S+: \S+-parking is sold out, so nothing is held\n`
			expected := regexp.MustCompile(soldOut + `\S+: abandoned, so the sweeper returns its cart\n` + soldOut + example.ending)
			if err != nil || !expected.Match(output) {
				t.Errorf("got err=%v and output=%s", err, output)
			}
		})
	}
}

func TestExitCodesOfSecuredNodeWithLeakedUnit(t *testing.T) {
	created := apitest.CreateCredentials(t)
	backend := &apitest.Backend{Cluster: apitest.NewCluster(1, "fra"), Respond: func(protocol.Request) protocol.Response {
		return protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{Pools: []protocol.PoolCounters{{Pool: "show", Limit: 2, Free: 1}}}}
	}}
	listener := apitest.Listen(t, backend.Cluster.GetNode(0))
	apitest.Serve(t, httpapi.NewServer(httpapi.Config{Backend: backend, Logger: slog.New(slog.DiscardHandler), Credentials: created.Store}), listener)
	t.Setenv("ESCROWD_URL", "https://"+listener.Addr().String())
	trusted := " --ca-file " + created.GetCAPath()
	authenticated := trusted + " --token-file " + created.GetTokenPath(credentials.RoleRead)
	runRemoteSteps(t, []remoteStep{
		{"pool audit show", exitFailure, "certificate"},
		{"pool audit show" + trusted, exitDenied, "unauthorized"},
		{"pool delete show" + authenticated, exitDenied, "role=admin"},
		{"pool audit show" + authenticated, exitUnbalanced, "does not balance"},
	})
}

// A scripted node makes ids of its own shard, which a new client would choose once in 16 times.
func TestCommandTakesItsIDFromANode(t *testing.T) {
	backend := &apitest.Backend{Cluster: apitest.NewCluster(16, "fra"), Node: 5, Respond: apitest.RespondWithSuccess}
	listener := apitest.Listen(t, backend.Cluster.GetNode(backend.Node))
	for _, id := range backend.Cluster.ListNodes() {
		backend.Cluster.GetNode(id).ClientAddress = listener.Addr().String()
	}
	apitest.Serve(t, httpapi.NewServer(httpapi.Config{Backend: backend, Logger: slog.New(slog.DiscardHandler)}), listener)
	checkCommandLine(t, "grant create show 1 --url http://"+listener.Addr().String(), false, "@fra/5:")
}
