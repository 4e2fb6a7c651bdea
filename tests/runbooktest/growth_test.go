//go:build runbook

package runbooktest

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

// requireImmediateGrant sends a grant once through the running proxy, whose layout may be older than the id.
func (f *fixture) requireImmediateGrant(id string) {
	f.t.Helper()
	status, content, err := f.load.postJSON(f.t.Context(), "/v1/grants", fmt.Sprintf(`{"id":%q,"pool":"show-1","quantity":1}`, id))
	if err != nil || status != http.StatusCreated {
		f.t.Fatalf("id=%q got status=%d and err=%v: %s", id, status, err, content)
	}
}

func TestAddShardsAcrossASplit(t *testing.T) {
	f := startFixture(t)
	f.prepareHosts("1.4", "1.5")
	for siteIndex := range 2 {
		f.links.SetCut(siteIndex, 2, true)
		f.links.SetCut(2, siteIndex, true)
	}
	f.load.isOutage.Store(true) // For the ids of sin.
	done := make(chan shellResult, 1)
	go func() { done <- f.runAsOperator(f.getBlock("Add shards")) }()
	f.waitForSymptom("shards=fra/3,fra/4 stopped")
	f.waitForSales(proxySource, "fra", "iad")
	for _, name := range fraNodes {
		f.waitForReadinessStatus(name, http.StatusOK)
	}
	if len(done) > 0 {
		t.Fatalf("the procedure has ended during the split: %+v", <-done)
	}
	f.links.HealAll()
	f.requireResult(<-done, 0, "Every shard has been created")
	f.requireImmediateGrant("@fra/4:first")
	f.waitUntil(func() error {
		if ids := f.listProxyIDs(); !slices.ContainsFunc(ids, func(id string) bool { return strings.HasPrefix(id, "@fra/3:") || strings.HasPrefix(id, "@fra/4:") }) {
			return fmt.Errorf("the proxy names no added shard in id_count=%d", len(ids))
		}
		return nil
	})
	f.verifyRecovery()
	f.waitForResult("cat show-1.jsonl", 0, "@fra/4:first")
}

func (f *fixture) listProxyIDs() []string {
	var generated struct{ IDs []string }
	f.requireNoError(f.load.postUntilDecided(f.t.Context(), "/v1/ids", `{"count":1000}`, &generated))
	return generated.IDs
}

func TestAddSite(t *testing.T) {
	f := startFixture(t)
	f.prepareHosts("4.1", "4.2", "4.3")
	startedAt := time.Now()
	f.runBlock("Add a site")
	f.requireImmediateGrant("@lhr:first")
	t.Logf("the first sale was %v after `site add`", time.Since(startedAt))
	f.verifyRecovery()
	f.waitForResult("cat show-1.jsonl", 0, "@lhr:first")
}
