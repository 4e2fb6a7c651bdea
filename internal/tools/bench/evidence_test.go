package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/tools/history"
	"github.com/escrowd/escrowd/internal/tools/loadgen"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

// serveGrantsOnly acknowledges every grant, and refuses the batches of the read-back.
func serveGrantsOnly(writer http.ResponseWriter, request *http.Request) {
	var grant map[string]any
	if request.URL.Path != "/v1/grants" || json.NewDecoder(request.Body).Decode(&grant) != nil {
		http.Error(writer, `{"code":"unavailable","reason":"home_unreachable"}`, http.StatusServiceUnavailable)
		return
	}
	grant["outcome"] = "granted"
	writer.WriteHeader(http.StatusCreated)
	_ = json.NewEncoder(writer).Encode(grant)
}

func formatChecks(t *testing.T, verdict *history.Verdict) string {
	report := Report{History: verdict}
	report.Passed = report.GetError() == nil
	var output strings.Builder
	if err := report.WriteVerdict(&output); err != nil {
		t.Fatal(err)
	}
	return output.String()
}

func TestIDsThatWereNotReadBackPassNoCheckOfThem(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(serveGrantsOnly))
	defer server.Close()
	layout := apitest.NewCluster(1, "fra")
	layout.GetNode(0).ClientAddress = server.Listener.Addr().String()
	source, err := workload.Parse([]byte(`{"cluster": {"sites": 1, "nodes_per_site": 1}, "pools": [{"count": 1, "limit": 1000}],
		"duration_s": 0.1, "streams": [{"rate": 200}]}`))
	if err != nil {
		t.Fatal(err)
	}
	run := &Run{
		Cluster: &Cluster{Target: loadgen.Target{Cluster: layout, RunID: "run"}}, Workload: source, Part: workload.Whole,
		Options: loadgen.Options{Driver: loadgen.DriverHTTP, TryTimeout: time.Second}, Observer: &ProgressPrinter{Output: io.Discard},
	}
	record, err := run.SendPart(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	output, attemptCount := formatChecks(t, &record.Summary.Verdict), len(source.MakePlan(workload.Whole).Attempts)
	for _, promise := range []history.Promise{history.NothingLost, history.OneOutcome, history.ReleaseOnce} {
		expected := fmt.Sprintf("?     %s: not checked for %d ids", promise, attemptCount)
		if !strings.Contains(output, expected) || !strings.Contains(output, "Verdict: FAIL") {
			t.Errorf("output=%s: expected %q and verdict=FAIL", output, expected)
		}
	}
}

func TestUnknownOutcomesPassNoCheckOfThePools(t *testing.T) {
	output := formatChecks(t, &history.Verdict{IDCount: 2, UndecidedIDCount: 1, UnverifiedIDCount: 1})
	if strings.Count(output, "  ok  ") != 1 || !strings.Contains(output, "ok    no unexpected status") {
		t.Errorf("output=%s: expected only the check of statuses to pass", output)
	}
}

func TestEmptyHistoryPassesNoCheck(t *testing.T) {
	if output := formatChecks(t, &history.Verdict{}); strings.Contains(output, "  ok  ") || !strings.Contains(output, "Verdict: FAIL") {
		t.Errorf("output=%s: expected no check to pass", output)
	}
}
