//go:build upgrade

package upgradetest

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

const (
	orderCount     = 20_000
	callerCount    = 128
	shortTTLMillis = 1000
)

// createdLimits makes two pools sell out, so that their releases are matched and handed off.
var createdLimits = map[string]int64{"large": 1_000_000, "small": 3000, "tiny": 30}

type poolTotals struct{ limit, allocated, held int64 }

type recordedCall struct{ method, path, body, response string }

// shop records the responses to its calls.
type shop struct {
	t        *testing.T
	manifest devcluster.Manifest
	client   *http.Client
	mutex    sync.Mutex
	calls    []recordedCall
}

func newShop(t *testing.T, manifest devcluster.Manifest) *shop {
	return &shop{t: t, manifest: manifest, client: &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: callerCount}}}
}

// sendCall repeats a call until it has a final response.
func (shop *shop) sendCall(siteIndex int, method, path, body string) (status int, response []byte) {
	var err error
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline) && !shop.t.Failed(); time.Sleep(50 * time.Millisecond) {
		request, _ := http.NewRequestWithContext(shop.t.Context(), method, shop.manifest.Sites[siteIndex].Nodes[0].URL+path, strings.NewReader(body))
		var received *http.Response
		if received, err = shop.client.Do(request); err == nil {
			response, err = io.ReadAll(received.Body)
			if _ = received.Body.Close(); err == nil && received.StatusCode != http.StatusServiceUnavailable {
				return received.StatusCode, response
			}
		}
	}
	if !shop.t.Failed() {
		shop.t.Errorf("%s %s got no final response: err=%v response=%s", method, path, err, response)
	}
	return 0, nil
}

func (shop *shop) readDocument(path string, document any) {
	_, response := shop.sendCall(0, http.MethodGet, path, "")
	requireNoError(shop.t, json.Unmarshal(response, document))
}

func (shop *shop) recordPost(siteIndex int, path, body string) (status int) {
	status, response := shop.sendCall(siteIndex, http.MethodPost, path, body)
	if status == http.StatusBadRequest {
		shop.t.Errorf("POST %s got response=%s", path, response)
	}
	shop.mutex.Lock()
	defer shop.mutex.Unlock()
	shop.calls = append(shop.calls, recordedCall{http.MethodPost, path, body, fmt.Sprintf("%d %s", status, response)})
	return status
}

func runConcurrently(count int, action func(index int)) {
	var group errgroup.Group
	group.SetLimit(callerCount)
	for index := range count {
		group.Go(func() error { action(index); return nil })
	}
	_ = group.Wait()
}

func (shop *shop) sellPools() {
	shop.recordPost(0, "/v1/grants", `{"id": "early", "pool": "large", "quantity": 1}`)
	shop.recordPost(0, "/v1/grants/closed/confirm", "")
	for pool, limit := range createdLimits {
		shop.sendCall(0, http.MethodPut, "/v1/pools/"+pool, fmt.Sprintf(`{"limit": %d}`, limit))
	}
	runConcurrently(orderCount, shop.placeOrder)
	// The totals must not change during the upgrade, so the short holds that have not expired are cancelled.
	runConcurrently(len(shop.calls), func(index int) {
		var grant struct {
			ID        string
			TTLMillis int `json:"ttl_ms"`
		}
		if _ = json.Unmarshal([]byte(shop.calls[index].body), &grant); grant.TTLMillis == shortTTLMillis {
			shop.sendCall(0, http.MethodPost, "/v1/grants/"+grant.ID+"/cancel", "")
		}
	})
}

func (shop *shop) placeOrder(index int) {
	random, siteIndex := rand.New(rand.NewPCG(1, uint64(index))), index%siteCount
	id, pool := fmt.Sprintf("@%s:order-%d", shop.manifest.Sites[siteIndex].Name, index), []string{"large", "large", "small", "tiny"}[random.IntN(4)]
	if random.IntN(100) == 0 {
		shop.recordPost(siteIndex, "/v1/pools/"+pool+"/adjustments", fmt.Sprintf(`{"id": %q, "delta": %d}`, id, []int{-2, 5}[random.IntN(2)]))
		return
	}
	ttl := []string{"", fmt.Sprint(`, "ttl_ms": `, shortTTLMillis), `, "ttl_ms": 3600000`}[random.IntN(3)]
	if shop.recordPost(siteIndex, "/v1/grants", fmt.Sprintf(`{"id": %q, "pool": %q, "quantity": %d%s}`, id, pool, 2+random.IntN(3), ttl)) != http.StatusCreated {
		return
	}
	for _, step := range [][2]string{{"releases", `{"id": "refund", "quantity": 1}`}, {"confirm", ""}, {"cancel", ""}} {
		if random.IntN(3) == 0 {
			shop.recordPost(siteIndex, "/v1/grants/"+id+"/"+step[0], step[1])
		}
	}
}

func (shop *shop) checkReplays() {
	runConcurrently(len(shop.calls), func(index int) {
		call := shop.calls[index]
		if status, response := shop.sendCall(index%siteCount, call.method, call.path, call.body); !shop.t.Failed() && fmt.Sprintf("%d %s", status, response) != call.response {
			shop.t.Errorf("call=%+v was replayed with status=%d response=%s", call, status, response)
		}
	})
	shop.t.Logf("replayed call_count=%d", len(shop.calls))
}

func (shop *shop) waitForBalancedAudits() map[string]poolTotals {
	pools := map[string]poolTotals{}
	for pool := range createdLimits {
		waitUntil(shop.t, func() error {
			var audit api.Audit
			if shop.readDocument("/v1/pools/"+pool+"/audit", &audit); !audit.Balanced {
				return fmt.Errorf("audit=%+v is not balanced", audit)
			}
			pools[pool] = poolTotals{audit.Limit, audit.Allocated, audit.Held}
			return nil
		})
	}
	return pools
}

func (shop *shop) sumFeeds() map[string]poolTotals {
	pools, isHeld := map[string]poolTotals{}, map[string]bool{}
	for _, site := range shop.manifest.Sites {
		for cursor, isAtEnd := "", false; !isAtEnd; {
			var page api.EventPage
			shop.readDocument("/v1/events?site="+site.Name+cursor, &page)
			for _, event := range page.Events {
				pools[event.Pool] = applyEvent(pools[event.Pool], &event, isHeld)
			}
			cursor, isAtEnd = "&cursor="+page.NextCursor, page.Complete && len(page.Events) == 0 || page.NextCursor == ""
		}
	}
	return pools
}

func applyEvent(totals poolTotals, event *api.Event, isHeld map[string]bool) poolTotals {
	units := -event.Quantity
	switch event.Type {
	case api.EventCreated, api.EventAdjusted:
		totals.limit += event.Quantity
		return totals
	case api.EventConfirmed:
		totals.held, isHeld[event.GrantID] = totals.held+units, false
		return totals
	case api.EventGranted, api.EventHeld:
		units, isHeld[event.GrantID] = event.Quantity, event.Type == api.EventHeld
	}
	if totals.allocated += units; isHeld[event.GrantID] {
		totals.held += units
	}
	return totals
}

func (shop *shop) checkTotals(source string, actual, expected map[string]poolTotals) {
	if !maps.Equal(actual, expected) || expected["large"].held == 0 {
		shop.t.Errorf("%s have totals=%+v, expected %+v with open holds", source, actual, expected)
	}
}
