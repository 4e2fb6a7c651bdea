package httpapi

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	const timeout = 8 * time.Second
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("condition=%q did not hold within timeout=%v", description, timeout)
		}
	}
}

func (fixture *fixture) waitForShedCount(reason shedReason, count int) {
	fixture.t.Helper()
	sample := fmt.Sprintf("escrowd_shed_total{reason=%q} %d\n", shedReasonNames[reason], count)
	waitUntil(fixture.t, sample, func() bool { return strings.Contains(fixture.sendCall("GET /metrics", "").body, sample) })
}

func TestOverloadIsCountedAndLogged(t *testing.T) {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer logFile.Close()
	fixture := startConfiguredFixture(t, func(protocol.Request) protocol.Response { return protocol.Response{Code: protocol.CodeOverloaded} },
		Config{Logger: slog.New(slog.NewTextHandler(logFile, nil))})
	fixture.sendCall("POST /v1/batch", makeGrantBatch(2)).assertContains(t, 200, "overloaded")
	fixture.server.backend.(*apitest.Backend).IsFull.Store(true)
	fixture.sendCall("POST /v1/grants", validGrant).assertContains(t, 503, "overloaded")
	fixture.waitForShedCount(shedRequestLimit, 3)
	waitUntil(t, "the shedding is logged", func() bool {
		content, _ := os.ReadFile(logFile.Name())
		return strings.Contains(string(content), `msg="shedding load" reason=request_limit count=`)
	})
}
