package httpapi

import (
	"log/slog"
	"net/http"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestOutdatedNodeGivesNoFinalResponseFromItsConfiguration(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	backend := fixture.server.backend.(*apitest.Backend)
	for _, test := range []struct {
		call, body    string
		currentStatus int
	}{
		{"GET /v1/cluster/status", "", 200},
		{"POST /v1/cluster/finalize-upgrade", "", 200},
		{"GET /v1/events?site=lhr", "", 400},
		{"POST /v1/shards/lhr%2F0/vouch", "", 400},
		{"PUT /v1/pools/show", `{"limit":5,"site_weights":{"lhr":1}}`, 400},
		{"PUT /v1/pools/show/placement", `{"id":"a","site_weights":{"lhr":1}}`, 400},
	} {
		backend.ServingMapVersion.Store(0)
		fixture.sendCall(test.call, test.body).assertContains(t, test.currentStatus, "")
		backend.ServingMapVersion.Store(1)
		fixture.sendCall(test.call, test.body).assertContains(t, 503, "configuration is outdated")
	}
	fixture.sendCall("GET /v1/events?limit=0", "").assertContains(t, 400, "limit")
	fixture.sendCall("PUT /v1/pools/show", `{"limit":5,"site_weights":{"fra":-1}}`).assertContains(t, 400, "site_weights.fra")
}

func TestNodeWithoutContactRefusesNoUnlistedSite(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	fixture.server.backend.(*apitest.Backend).IsMapUnconfirmed.Store(true)
	fixture.sendCall("GET /v1/events?site=lhr", "").assertContains(t, 503, "no serving shard has confirmed")
	fixture.sendCall("PUT /v1/pools/show", `{"limit":5,"site_weights":{"lhr":1}}`).assertContains(t, 503, "no serving shard has confirmed")
	fixture.sendCall("POST /v1/shards/lhr%2F0/vouch", "").assertContains(t, 400, "is not in the cluster")
}

func TestSiteWeightsWaitUntilAnAddedSiteServes(t *testing.T) {
	backend := &apitest.Backend{Cluster: apitest.NewCluster(2, "fra", "lhr"), Respond: respondWithSuccess}
	backend.Cluster.Sites[1].MapVersion = 1
	fixture := startBackendFixture(t, backend)
	for _, test := range []struct {
		call, bodyPrefix string
		expectedStatus   int
	}{{"PUT /v1/pools/show", `{"limit":5,`, 201}, {"PUT /v1/pools/show/placement", `{"id":"a",`, 200}} {
		backend.ServingMapVersion.Store(0)
		fixture.sendCall(test.call, test.bodyPrefix+`"site_weights":{"fra":1,"lhr":1}}`).assertContains(t, 503, "site=lhr is not known to serve; `escrowd cluster status`")
		fixture.sendCall(test.call, test.bodyPrefix+`"site_weights":{"fra":1,"lhr":0}}`).assertContains(t, test.expectedStatus, "")
		backend.ServingMapVersion.Store(1)
		fixture.sendCall(test.call, test.bodyPrefix+`"site_weights":{"fra":1,"lhr":1}}`).assertContains(t, test.expectedStatus, "")
	}
}

func TestNodeOfAnAddedSiteMakesNoIDsUntilItServes(t *testing.T) {
	backend := &apitest.Backend{Cluster: apitest.NewCluster(2, "fra", "lhr"), Node: topology.MakeNodeID(1, 0)}
	backend.Cluster.Sites[1].MapVersion = 1
	fixture := startBackendFixture(t, backend)
	fixture.sendCall("POST /v1/ids", "").assertContains(t, 503, "site=lhr is not known to serve; `escrowd cluster status`")
	backend.ServingMapVersion.Store(1)
	fixture.sendCall("POST /v1/ids", "").assertContains(t, 200, "@lhr/0:")
}

func startBackendFixture(t *testing.T, backend *apitest.Backend) *fixture {
	listener := apitest.Listen(t, backend.Cluster.GetNode(backend.Node))
	apitest.Serve(t, NewServer(Config{Backend: backend, Logger: slog.New(slog.DiscardHandler)}), listener)
	return &fixture{t: t, client: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, baseURL: "http://" + listener.Addr().String()}
}
