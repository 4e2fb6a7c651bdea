package cli

import (
	"log/slog"
	"sync"
	"testing"

	"github.com/escrowd/escrowd/internal/server/proxy"
)

// startProxy returns the URL of a proxy in front of nodeURL.
func startProxy(t *testing.T, nodeURL string) string {
	listener, err := listenLocally("127.0.0.1:0", false)
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := runProxy(t.Context(), proxy.Config{Endpoints: []string{nodeURL}, Logger: slog.New(slog.DiscardHandler)}, listener); err != nil {
			t.Error(err)
		}
	})
	return "http://" + listener.Addr().String()
}

func TestProxyRejectsBadArguments(t *testing.T) {
	for line, expected := range map[string]string{
		"proxy --listen :0":              "is not a loopback address",
		"proxy --listen 0.0.0.0:0":       "is not a loopback address",
		"proxy --listen 7399":            `--listen="7399"`,
		"proxy --url 127.0.0.1:1":        "must be an http or https URL",
		"proxy --url http://a,https://b": "must have the same scheme",
		"proxy --ca-file missing.pem":    "missing.pem",
	} {
		checkCommandLine(t, line, true, expected)
	}
}

func TestPromisesHoldThroughProxies(t *testing.T) {
	writeWorkload(t, 3, `{"at_s": 1, "for_s": 1, "action": "kill", "site": 0, "nodes": [0]}`)
	checkCommandLine(t, "bench workload.json --work-dir . --driver proxy --clients 2", false, "µs of CPU per answer, ids included")
}
