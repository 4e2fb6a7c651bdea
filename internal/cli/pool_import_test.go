package cli

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func TestImportChecksEveryRowFirstAndIsRepeatable(t *testing.T) {
	longtest.SkipByDefault(t)
	startRemoteCluster(t)
	makeImport := func(rows string) string {
		path := filepath.Join(t.TempDir(), "pools.csv")
		if err := os.WriteFile(path, []byte("name,limit,opens_at\n"+rows), 0o600); err != nil {
			t.Fatal(err)
		}
		return "pool import " + path
	}
	tour := makeImport("Köln,10,2999-01-01T10:00:00+01:00\nb,5\n")
	runRemoteSteps(t, []remoteStep{
		{tour + " --dry-run", 0, "Köln 10 2999-01-01T09:00:00Z b 5 - TO_CREATE EXISTING 2 0"},
		{tour + " --json", 0, `{"created":2,"existing":0}`},
		{"grant create Köln 1", exitClosed, "pool_closed"},
		{makeImport("c,1\nKöln,10,"), exitRefused, "opens at 2999-01-01T09:00:00Z, but its opens_at is empty"},
		{"pool open Köln", 0, ""},
		{makeImport("Köln,10,"), 0, "CREATED EXISTING 0 1"},
		{"pool adjust b --delta 1", 0, ""},
		{"pool create gone 1", 0, ""},
		{"pool delete gone", 0, ""},
		{tour, 0, "CREATED EXISTING 0 2"},
		{makeImport("c,1\nd,many"), exitFailure, `line 3: limit="many"`},
		{makeImport("c,1\nb,7"), exitRefused, "line 3: escrowd: pool_exists"},
		{makeImport("c,1\nKo\u0308ln,10"), exitFailure, `from name="K\u00f6ln" of an existing pool`},
		{makeImport("c,1\ngone,1"), exitRefused, "line 3: escrowd: pool_deleted"},
		{makeImport("c,1\nshow/audit,1"), exitFailure, `no pool was created: line 3: name="show/audit" must not end`},
		{"pool get c", exitNotFound, ""},
		{makeImport("Ko\u0308ln,10") + " --allow-similar-names", 0, "CREATED EXISTING 1 0"},
	})
}

// Each pool's call has its own --timeout, so together they can outlast that of the command's reads.
func TestImportEndsItsReadsBeforeItsFirstCallOnAPool(t *testing.T) {
	longtest.SkipByDefault(t)
	nodeURL, err := url.Parse(startRemoteCluster(t).GetManifest().Sites[0].Nodes[0].URL)
	requireNoError(t, err)
	runRemoteSteps(t, []remoteStep{{"pool create adjusted 5", 0, ""}, {"pool adjust adjusted --delta 1", 0, ""}})
	forwarder := httputil.NewSingleHostReverseProxy(nodeURL)
	var hasRepeatedCreation atomic.Bool
	balancer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			hasRepeatedCreation.Store(true)
		} else if hasRepeatedCreation.Load() && strings.HasPrefix(request.URL.Path, "/v1/pools") {
			t.Errorf("the import read path=%s after a creation", request.URL.Path)
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(balancer.Close)
	runRemoteSteps(t, []remoteStep{{writeImportFile(t, "name,limit\nadjusted,5\nnew,1") + " --dry-run --url " + balancer.URL, 0, "1 1"}})
	if !hasRepeatedCreation.Load() {
		t.Error("the import has not compared the adjusted pool's creation")
	}
}

func TestPoolCreationRejectsARepeatedSite(t *testing.T) {
	longtest.SkipByDefault(t)
	startRemoteCluster(t)
	runRemoteSteps(t, []remoteStep{
		{"pool create show 5 --site-weights fra=1,fra=3", exitFailure, "distinct sites"},
		{"pool create show 5 --site-weights fra=1 --site-weights iad=3", 0, ""},
	})
}
