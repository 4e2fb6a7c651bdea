package cli

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func TestEventsCommandContinuesFromItsCursorFile(t *testing.T) {
	longtest.SkipByDefault(t)
	startRemoteCluster(t)
	events := "events --cursor-file " + filepath.Join(t.TempDir(), "cursor")
	runRemoteSteps(t, []remoteStep{
		{line: "pool create show 10"},
		{line: "grant create show 3 --id @fra:a"},
		{line: events, expected: `"pool":"show","quantity":3,"grant_id":"@fra:a","previous_state":"none","version":1}`},
		{line: "grant cancel @fra:a"},
		{line: events + " --site iad", exitCode: exitFailure, expected: "not a next_cursor of this cluster and site"},
		{line: "events --site lhr", exitCode: exitFailure, expected: `site="lhr" is not a site`},
	})
	var output strings.Builder
	root := NewRootCommand()
	root.SetArgs(strings.Fields(events + " --follow"))
	root.SetOut(&output)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	requireNoError(t, root.ExecuteContext(ctx))
	if strings.Count(output.String(), "\n") != 1 || !strings.Contains(output.String(), `"type":"cancelled"`) {
		t.Fatalf("output=%s, expected only the cancel", &output)
	}
}

func TestLongPollOutlastsTheTimeoutsOfOtherCalls(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	sale := startSale(t, 0, 0)
	const waitTime = 6 * time.Second
	startedAt := time.Now()
	page, err := sale.client.ReadEvents(t.Context(), client.EventQuery{Cursor: "now", WaitTime: waitTime})
	if elapsed := time.Since(startedAt); err != nil || len(page.Events) > 0 || elapsed < waitTime || elapsed > waitTime+3*time.Second {
		t.Errorf("page=%+v and error=%v after elapsed=%v", page, err, elapsed)
	}
}
