package bench

import (
	"io"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/httpapi"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/tools/history"
	"github.com/escrowd/escrowd/internal/tools/loadgen"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

func TestIncompleteAuditIsNeitherALeakNorAPass(t *testing.T) {
	const limit = 10
	for name, test := range map[string]struct {
		// failedReadCount is the number of reads that the shard other than the origin fails.
		failedReadCount, freePerShard int64
		isOriginDown                  bool
		expectedLine, expectedVerdict string
	}{
		"brief outage":               {failedReadCount: 1, freePerShard: 5, expectedLine: "ok    no leaked unit", expectedVerdict: "PASS"},
		"one shard down":             {failedReadCount: 1000, freePerShard: 5, expectedLine: "?     no leaked unit: not checked for 1 pools", expectedVerdict: "FAIL"},
		"every shard down":           {failedReadCount: 1000, isOriginDown: true, expectedLine: "?     no leaked unit: not checked for 1 pools", expectedVerdict: "FAIL"},
		"no evidence against a loss": {failedReadCount: 1000, freePerShard: 5, expectedLine: "?     nothing acknowledged lost: not checked for 1 pools", expectedVerdict: "FAIL"},
		"leak":                       {freePerShard: 4, expectedLine: "FAIL  no leaked unit", expectedVerdict: "FAIL"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var readCount atomic.Int64
			layout := apitest.NewCluster(2, "fra")
			layout.Sites[0].Nodes = layout.Sites[0].Nodes[:1]
			backend := &apitest.Backend{Cluster: layout, Respond: func(request protocol.Request) protocol.Response {
				isOrigin := request.Query.Shard == layout.GetOrigin("run-0")
				if isOrigin && test.isOriginDown || !isOrigin && readCount.Add(1) <= test.failedReadCount {
					return protocol.Response{Code: protocol.CodeHomeUnreachable}
				}
				counters := protocol.PoolCounters{Pool: "run-0", Free: test.freePerShard}
				if isOrigin {
					counters.Limit = limit
				}
				return protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{Pools: []protocol.PoolCounters{counters}}}
			}}
			listener := apitest.Listen(t, layout.GetNode(0))
			apitest.Serve(t, httpapi.NewServer(httpapi.Config{Backend: backend, Logger: slog.New(slog.DiscardHandler)}), listener)
			source, err := workload.Parse([]byte(`{"name": "audit", "cluster": {"sites": 1, "nodes_per_site": 3, "rtt_ms": 0},
				"pools": [{"count": 1, "limit": 10}], "duration_s": 1, "streams": [{"rate": 1, "pools": {"first": 0, "count": 1}}]}`))
			if err != nil {
				t.Fatal(err)
			}
			run := &Run{
				Cluster: &Cluster{Target: loadgen.Target{Cluster: layout, RunID: "run"}}, Workload: source,
				Observer: &ProgressPrinter{Output: io.Discard}, DrainTimeout: time.Second,
			}
			record, err := run.AuditPools(t.Context())
			if err != nil || record.Problems != nil {
				t.Fatalf("got err=%v and problems=%q", err, record.Problems)
			}
			summary := summarizeCreations([]workload.IdealPool{{Limit: limit}}, history.Options{})
			summary.Verdict.IDCount = 1
			report := Report{Problems: record.Problems, History: summary.Check(record.Audits)}
			report.Passed = report.GetError() == nil
			var output strings.Builder
			if err := report.WriteVerdict(&output); err != nil || !strings.Contains(output.String(), test.expectedLine) ||
				!strings.Contains(output.String(), "Verdict: "+test.expectedVerdict) {
				t.Errorf("got err=%v and output=%s: expected %q and verdict=%s", err, &output, test.expectedLine, test.expectedVerdict)
			}
		})
	}
}
