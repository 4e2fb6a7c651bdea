package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func waitForPoolStatus(t *testing.T, pool, expected string) {
	t.Helper()
	for timeoutAt := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		var output strings.Builder
		root := NewRootCommand()
		root.SetArgs([]string{"pool", "get", pool, "--json"})
		root.SetOut(&output)
		if err := root.ExecuteContext(t.Context()); strings.Contains(output.String(), expected) {
			return
		} else if time.Now().After(timeoutAt) {
			t.Fatalf("pool=%s has status=%s and err=%v, expected %s", pool, &output, err, expected)
		}
	}
}

func TestPlacementByNamePrefixAndImport(t *testing.T) {
	longtest.SkipByDefault(t)
	startRemoteCluster(t)
	makeImportCommand := func(weights string) string {
		path := filepath.Join(t.TempDir(), "pools.csv")
		if err := os.WriteFile(path, []byte("name,limit,site_weights\ntour-a,1000,\ntour-b,1000,"+weights), 0o600); err != nil {
			t.Fatal(err)
		}
		return "pool import " + path
	}
	runRemoteSteps(t, []remoteStep{
		{makeImportCommand("lhr=1"), 1, `no pool was created: line 3: site_weights names site="lhr"`},
		{makeImportCommand("fra=1 fra=2"), 1, "must give distinct sites"},
		{makeImportCommand("fra=1 iad=0"), 0, "2 0"},
	})
	waitForPoolStatus(t, "tour-b", `"fra":1000`)
	runRemoteSteps(t, []remoteStep{
		{"pool get tour-b", 0, "fra=1000,iad=0 fra=1"},
		{"pool place --automatic", 1, "either POOL or"},
		{"pool place tour-a", 1, "either --site-weights or"},
		{"pool place tour-a --site-weights fra=0", 1, "positive weight"},
		{"pool place --prefix other --automatic", 1, "no pool's name"},
		{"pool place missing --automatic", exitNotFound, "pool_not_found"},
		{"pool place --prefix tour- --site-weights iad=1 --id first", 0, "first 2 iad=1"},
	})
	waitForPoolStatus(t, "tour-a", `"iad":1000`)
	waitForPoolStatus(t, "tour-b", `"iad":1000`)
	runRemoteSteps(t, []remoteStep{{"pool place tour-a --automatic --id second", 0, "second 1 automatic"}})
	waitForPoolStatus(t, "tour-a", `"iad":500},"open"`) // It has no site_weights.
	waitForPoolStatus(t, "tour-b", `"site_weights":{"iad":1}`)
}

func TestPoolWithoutRoomForPlacementsCanBeImportedAgainAndUnplaced(t *testing.T) {
	longtest.SkipByDefault(t)
	startRemoteCluster(t)
	path := filepath.Join(t.TempDir(), "pools.csv")
	if err := os.WriteFile(path, []byte("name,limit,site_weights\nshow,1000,fra=1 iad=0"), 0o600); err != nil {
		t.Fatal(err)
	}
	const placeCommand = "pool place show --site-weights fra=1"
	runRemoteSteps(t, []remoteStep{{"pool import " + path, 0, "1 0"}})
	var group errgroup.Group
	group.SetLimit(workersPerClient)
	for range protocol.MaxCallsBeforePlacement - 1 {
		group.Go(func() error { return runRemoteStep(t.Context(), remoteStep{placeCommand, 0, "1 fra=1"}) })
	}
	requireNoError(t, group.Wait())
	runRemoteSteps(t, []remoteStep{
		{"pool create show-2 10", 0, ""},
		{"pool place --prefix show --site-weights iad=1", exitFailure, "placed 1 of 2 pools"},
		{"pool import " + path, 0, "0 1"},
		{"pool place show --automatic", 0, "1 automatic"},
		{"pool place show --automatic", exitFailure, "has reached its limit"},
	})
}
