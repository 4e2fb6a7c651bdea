package dashboard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/poolview"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/fakeclock"
)

func TestOnlyReversibleFaultsReachSupervisor(t *testing.T) {
	var sent []Fault
	dashboard := New(Config{DevCluster: &DevCluster{SendFault: func(_ context.Context, fault Fault) error {
		sent = append(sent, fault)
		return nil
	}}})
	for _, body := range []string{
		``, `null`, `{"action":"wipe","nodes":["fra-0"]}`, `{"action":"copy"}`, `{"action":"restore"}`, `{"action":"kill"}`,
		`{"action":"pause","path":"/backup"}`, `{"action":"pause","action":"wipe"}`, `{"action":"pause","Action":"wipe"}`,
	} {
		if err := dashboard.ApplyFault([]byte(body)); err == nil {
			t.Errorf("body=%s was accepted", body)
		}
	}
	body := []byte(`{"action":"pause","nodes":["fra-0"]}`)
	if err := dashboard.ApplyFault(body); err != nil || !reflect.DeepEqual(sent, []Fault{{Action: "pause", Nodes: []string{"fra-0"}}}) {
		t.Errorf("got err=%v and sent=%+v", err, sent)
	}
	if err := New(Config{}).ApplyFault(body); !errors.Is(err, ErrNotDevCluster) {
		t.Errorf("got err=%v outside a dev cluster", err)
	}
}

func TestReserveOfAnUnreadSiteDoesNotAddUp(t *testing.T) {
	for _, test := range []struct {
		limit, free int64
		attemptRate float64
		expected    bool
	}{{90_000, 89_900, 0, true}, {90_000, 89_899, 0, false}, {90_000, 89_850, 500, true}, {90_000, 88_100, 5000, false}, {0, 0, 0, false}} {
		pool := poolview.Distribution{
			PoolStatus: poolview.PoolStatus{Limit: test.limit, Allocated: min(test.limit, 100), AttemptRate: test.attemptRate},
			Sites:      []poolview.SiteShare{{Free: test.free, Complete: true}, {}},
		}
		if actual := addsUpToLimit(&pool); actual != test.expected {
			t.Errorf("test=%+v: got %t", test, actual)
		}
	}
}

func TestManualPageIsHTMLWithAnchors(t *testing.T) {
	content, contentType, found := ReadAsset("runbook.md")
	if !found || contentType != contentTypes[".html"] || !bytes.Contains(content, []byte(`id="two-dead-machines"`)) || !bytes.Contains(content, []byte("<table>")) {
		t.Errorf("got found=%t contentType=%q content=%.200q, expected HTML with anchors and tables", found, contentType, content)
	}
	if _, _, found := ReadAsset("../README.md"); found {
		t.Error("got found=true for a file outside the manual")
	}
}

func TestViewersShareOneRequestPerNode(t *testing.T) {
	cluster := apitest.NewCluster(4, "fra")
	var requestCount atomic.Int64
	for index, handle := range []http.HandlerFunc{
		func(output http.ResponseWriter, _ *http.Request) {
			_ = json.MarshalWrite(output, Report{Node: "fra-0", IsReady: true, Links: make([]LinkSummary, 1)})
		},
		func(http.ResponseWriter, *http.Request) { <-t.Context().Done() },
		func(output http.ResponseWriter, _ *http.Request) { output.WriteHeader(http.StatusUnauthorized) },
		func(output http.ResponseWriter, _ *http.Request) { fmt.Fprint(output, `{"node":"fra-3","links":[]}`) },
	} {
		server := httptest.NewServer(http.HandlerFunc(func(output http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			handle(output, request)
		}))
		t.Cleanup(server.Close)
		cluster.Sites[0].Nodes[index].ClientAddress = server.Listener.Addr().String()
	}
	dashboard := New(Config{GetCluster: func() *topology.Cluster { return cluster }})

	startedAt := time.Now()
	expectedStates := []string{stateReady, stateUnresponsive, stateFailed, stateFailed}
	var overview Overview
	for states := []string{}; !slices.Equal(states, expectedStates); {
		if time.Since(startedAt) > fetchTimeout {
			t.Fatalf("got states=%q: expected %q", states, expectedStates)
		}
		var viewers sync.WaitGroup
		for range 20 {
			viewers.Go(func() { dashboard.GetOverview("fra-0", "") })
		}
		viewers.Wait()
		overview, states = dashboard.GetOverview("fra-0", ""), nil
		for _, node := range overview.Sites[0].Nodes {
			states = append(states, node.State)
		}
	}
	if count, maxCount := requestCount.Load(), 4+3*int64(time.Since(startedAt)/minRoundInterval); count > maxCount {
		t.Errorf("got requestCount=%d: expected at most %d", count, maxCount)
	}
}

// Behind a balancer, each poll of the page can reach a node that has read no report lately.
func TestFirstOverviewHasRates(t *testing.T) {
	cluster := apitest.NewCluster(1, "fra")
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(output http.ResponseWriter, _ *http.Request) {
		_ = json.MarshalWrite(output, Report{Node: "fra-0", Links: make([]LinkSummary, 1), Counters: Counters{UptimeSeconds: float64(requestCount.Add(1))}})
	}))
	defer server.Close()
	cluster.Sites[0].Nodes[0].ClientAddress = server.Listener.Addr().String()
	dashboard := New(Config{GetCluster: func() *topology.Cluster { return cluster }})
	var viewers sync.WaitGroup
	for _, delay := range []time.Duration{0, 0, minRoundInterval / 3} {
		viewers.Go(func() {
			time.Sleep(delay)
			if overview := dashboard.GetOverview("fra-0", ""); overview.MeasuredNodeCount != 1 {
				t.Errorf("a viewer with delay=%v got MeasuredNodeCount=%d: expected 1", delay, overview.MeasuredNodeCount)
			}
		})
	}
	viewers.Wait()
}

func TestRatesNeedTwoRecentReportsOfOneProcess(t *testing.T) {
	now := time.Now()
	current := &Report{Counters: Counters{StartedAtMillis: 1, UptimeSeconds: 100}}
	for name, test := range map[string]struct {
		previous   Counters
		isMeasured bool
	}{
		"consecutive": {Counters{StartedAtMillis: 1, UptimeSeconds: 99}, true},
		"restarted":   {Counters{StartedAtMillis: 0, UptimeSeconds: 99}, false},
		"long gap":    {Counters{StartedAtMillis: 1, UptimeSeconds: 10}, false},
	} {
		source := reportSource{previous: &Report{Counters: test.previous}, current: current, receivedAt: now}
		if isMeasured := source.getObservation(now).previous != nil; isMeasured != test.isMeasured {
			t.Errorf("%s: got isMeasured=%t", name, isMeasured)
		}
	}
}

func TestWaitsAreWeightedByRate(t *testing.T) {
	var sum rates
	if wait := sum.findWait(0.5); wait != nil {
		t.Errorf("got wait=%+v without calls", wait)
	}
	start := Counters{Waits: []WaitBucket{{0.001, 0}, {0.1, 0}}}
	sum.addInterval(&start, &Counters{UptimeSeconds: 1, CallCount: 60, Waits: []WaitBucket{{0.001, 60}, {0.1, 60}}})
	sum.addInterval(&start, &Counters{UptimeSeconds: 2, CallCount: 80, Waits: []WaitBucket{{0.001, 0}, {0.1, 70}}})
	for quantile, expected := range map[float64]Wait{0.5: {1, false}, 0.9: {100, false}, 0.99: {100, true}} {
		if wait := sum.findWait(quantile); *wait != expected {
			t.Errorf("quantile=%v: got wait=%+v, expected %+v", quantile, *wait, expected)
		}
	}
}

func TestIdlePoolsFollowBusyOnesInTheOrderOfTheirPeaks(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		var ranking poolRanking
		expectNames := func(expected ...string) {
			t.Helper()
			if names := ranking.rankPools(map[string]float64{"steady": 4}); !slices.Equal(names, expected) {
				t.Errorf("got names=%q, expected %q", names, expected)
			}
		}
		ranking.rankPools(map[string]float64{"hot": 4000, "deleted": 90, "club": 10})
		time.Sleep(time.Second)
		expectNames("steady", "hot", "deleted", "club")
		ranking.forgetPools([]string{"deleted"})
		time.Sleep(time.Minute)
		expectNames("steady", "hot", "club")
	})
}

func TestSoldOutPoolRanksBeforeIdleOnesAfterASiteReturns(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		soldOut := poolview.PoolStatus{Name: "sold-out", Limit: 10, Allocated: 10, Complete: true}
		var page poolview.PoolPage
		sorter := catalogSorter{listPools: func(poolview.PoolFilter) poolview.PoolPage { return page }}
		for _, page = range []poolview.PoolPage{
			{Pools: []poolview.PoolStatus{{Name: "idle", Limit: 900}, soldOut}},
			{Pools: []poolview.PoolStatus{{Name: "idle", Limit: 900, Allocated: 500, Complete: true}, soldOut}, Complete: true},
			{IsOverloaded: true},
		} {
			if names := sorter.getCatalog().names; !slices.Equal(names, []string{"sold-out", "idle"}) {
				t.Errorf("page=%+v: got names=%q, expected the sold-out one first", page, names)
			}
			time.Sleep(catalogLifetime)
		}
	})
}

// The first site's node has not loaded the second site yet.
func TestOverviewMeasuresOldAndAddedSites(t *testing.T) {
	cluster := apitest.NewCluster(1, "fra", "iad")
	for siteIndex := range cluster.Sites {
		node := &cluster.Sites[siteIndex].Nodes[0]
		var requestCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(output http.ResponseWriter, _ *http.Request) {
			_ = json.MarshalWrite(output, Report{Node: node.Name, Links: make([]LinkSummary, siteIndex+1), Counters: Counters{UptimeSeconds: float64(requestCount.Add(1))}})
		}))
		t.Cleanup(server.Close)
		node.ClientAddress = server.Listener.Addr().String()
	}
	dashboard := New(Config{GetCluster: func() *topology.Cluster { return cluster }})
	for startedAt := time.Now(); ; time.Sleep(minRoundInterval) {
		if overview := dashboard.GetOverview("iad-0", ""); overview.MeasuredNodeCount == 2 {
			return
		} else if time.Since(startedAt) > fetchTimeout {
			t.Fatalf("got overview=%+v, expected MeasuredNodeCount=2", overview)
		}
	}
}

func TestFilterIgnoresSurroundingSpaces(t *testing.T) {
	names := selectNames([]string{"show-21"}, []string{"club", "show-2", "show-2 ", "show-21"}, "show-2 ")
	if expected := []string{"show-2 ", "show-2", "show-21"}; !slices.Equal(names, expected) {
		t.Errorf("got names=%q, expected %q", names, expected)
	}
}

func TestExactMatchPrecedesBusierPools(t *testing.T) {
	names := selectNames([]string{"show-1", "show-21"}, []string{"show-1", "show-2", "show-20", "show-21"}, "Show-2")
	if expected := []string{"show-2", "show-21", "show-20"}; !slices.Equal(names, expected) {
		t.Errorf("got names=%q, expected %q", names, expected)
	}
}

func TestViewersShareOneListOfTheTable(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		listCount := 0
		sorter := catalogSorter{listPools: func(poolview.PoolFilter) poolview.PoolPage {
			listCount++
			return poolview.PoolPage{Pools: []poolview.PoolStatus{{Name: "idle"}, {Name: "show", AttemptRate: 7}}}
		}}
		for range 30 {
			if sorted := sorter.getCatalog(); len(sorted.names) != 2 || len(sorted.rates) != 1 || sorted.rates["show"] != 7 {
				t.Fatalf("got catalog=%+v", sorted)
			}
			time.Sleep(catalogLifetime / 10)
		}
		if listCount != 3 {
			t.Errorf("got listCount=%d, expected 3", listCount)
		}
	})
}
