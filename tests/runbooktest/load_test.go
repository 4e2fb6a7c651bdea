//go:build runbook

package runbooktest

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	grantInterval = 50 * time.Millisecond
	// grantTimeout bounds a grant and its retries, unless the test has declared an outage.
	grantTimeout = 10 * time.Second
	proxySource  = "proxy"
)

// idSources has one entry per worker: the proxy's own ids, or the home site of the worker's ids.
var idSources = []string{proxySource, "fra", "iad", "sin"}

// load is an application in fra. It sends grants through its proxy, and repeats each one until it is granted.
type load struct {
	proxyURL    string
	token       atomic.Value
	isOutage    atomic.Bool
	stopWorkers func()

	mutex      sync.Mutex
	grantedIDs map[string][]string // By id source.
}

func (f *fixture) startLoad() {
	host := f.network + "0.1"
	f.prepareHosts("0.1")
	f.copyCAToProxy()
	f.requireNoError(f.startProcess("proxy", host, f.repository+"/bin/escrowd", "proxy", "--listen", host+":7399",
		"--url", fmt.Sprintf("https://%s1.1:7400,https://%[1]s1.2:7400,https://%[1]s2.1:7400", f.network),
		"--ca-file", f.getHostPath(host, "etc/escrowd/credentials/ca.pem")))
	f.waitForResult(f.getBlock("Proxy"), 0, `"ok"`)

	ctx, cancel := context.WithCancel(f.t.Context())
	var workers sync.WaitGroup
	f.load = &load{proxyURL: "http://" + host + ":7399", grantedIDs: map[string][]string{}, stopWorkers: func() {
		cancel()
		workers.Wait()
	}}
	f.t.Cleanup(f.load.stopWorkers)
	f.load.token.Store(f.readFile("cluster/private/sell.token"))
	for _, source := range idSources {
		workers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				if err := f.load.sendGrant(ctx, source, index); err != nil && ctx.Err() == nil {
					f.t.Errorf("id_source=%s: %v", source, err)
					return
				}
			}
		})
	}
	f.waitForSales(idSources...)
}

func (f *fixture) copyCAToProxy() {
	f.requireResult(f.runAsOperator("rsync -R credentials/ca.pem 127.0.0.1:/etc/escrowd/"), 0)
}

func (load *load) sendGrant(ctx context.Context, source string, index int) error {
	generated := struct{ IDs [1]string }{[1]string{fmt.Sprintf("@%s:load-%d", source, index)}}
	if source == proxySource {
		if err := load.postUntilDecided(ctx, "/v1/ids", `{"pool":"show-1"}`, &generated); err != nil {
			return err
		}
	}
	id := generated.IDs[0]
	if err := load.postUntilDecided(ctx, "/v1/grants", fmt.Sprintf(`{"id":%q,"pool":"show-1","quantity":1}`, id), &struct{}{}); err != nil {
		return err
	}
	load.mutex.Lock()
	defer load.mutex.Unlock()
	load.grantedIDs[source] = append(load.grantedIDs[source], id)
	return nil
}

func (load *load) postUntilDecided(ctx context.Context, path, body string, output any) error {
	for startedAt := time.Now(); ; {
		time.Sleep(grantInterval)
		status, content, err := load.postJSON(ctx, path, body)
		switch {
		case err != nil:
			return err
		case time.Since(startedAt) > grantTimeout && !load.isOutage.Load():
			return fmt.Errorf("request=%s exceeded grantTimeout=%v outside an outage: %s", body, grantTimeout, content)
		case status < http.StatusMultipleChoices:
			return json.Unmarshal(content, output)
		case status != http.StatusServiceUnavailable:
			return fmt.Errorf("request=%s got status=%d: %s", body, status, content)
		}
	}
}

func (load *load) postJSON(ctx context.Context, path, body string) (status int, content []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, load.proxyURL+path, strings.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Authorization", fmt.Sprint("Bearer ", load.token.Load()))
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	content, err = io.ReadAll(response.Body)
	return response.StatusCode, content, err
}

func (load *load) listGrantedIDs(source string) []string {
	load.mutex.Lock()
	defer load.mutex.Unlock()
	return load.grantedIDs[source]
}

// waitForSales waits for enough further grants of each source to cover a site's shards, and a report to their witnesses.
func (f *fixture) waitForSales(sources ...string) {
	f.t.Helper()
	expectedCounts := map[string]int{}
	for _, source := range sources {
		expectedCounts[source] = len(f.load.listGrantedIDs(source)) + 25
	}
	f.waitUntil(func() error {
		for source, expected := range expectedCounts {
			if count := len(f.load.listGrantedIDs(source)); count < expected && !f.t.Failed() {
				return fmt.Errorf("id_source=%s has grant_count=%d: expected %d", source, count, expected)
			}
		}
		return nil
	})
}

// checkExport requires every acknowledged grant of sources exactly once.
func (load *load) checkExport(export string, sources ...string) error {
	unitCounts := map[string]int{}
	for line := range strings.Lines(export) {
		var grant struct {
			ID        string
			Remaining int
		}
		if err := json.Unmarshal([]byte(line), &grant); err != nil {
			return err
		}
		unitCounts[grant.ID] += grant.Remaining
	}
	for _, source := range sources {
		for _, id := range load.listGrantedIDs(source) {
			if unitCounts[id] != 1 {
				return fmt.Errorf("acknowledged id=%q has unit_count=%d in the export: expected 1", id, unitCounts[id])
			}
		}
	}
	return nil
}

func TestExportCheckDetectsLostAndDuplicatedGrants(t *testing.T) {
	recorded := &load{grantedIDs: map[string][]string{"fra": {"a"}}}
	for lineCount := range 3 {
		if err := recorded.checkExport(strings.Repeat(`{"id":"a","remaining":1}`+"\n", lineCount), "fra"); (err == nil) != (lineCount == 1) {
			t.Errorf("line_count=%d: err=%v", lineCount, err)
		}
	}
}
