package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/poolview"
	"github.com/escrowd/escrowd/internal/testing/fakeclock"
)

func TestEntityTagChangesWithTheFigures(t *testing.T) {
	var allocated atomic.Int64
	fixture := startFixture(t, func(protocol.Request) protocol.Response {
		return protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{Pools: []protocol.PoolCounters{{Pool: "show", Limit: 10, Allocated: allocated.Load()}}}}
	})
	for _, call := range []string{"GET /v1/pools/show", "GET /v1/pools", "GET /v1/pools?name=show"} {
		tag := fixture.sendCall(call, "").header.Get("ETag")
		for condition, expected := range map[string]int{tag: 304, `"a", ` + strings.TrimPrefix(tag, "W/"): 304, "*": 304, `W/"a"`: 200, tag + "x": 200, ",": 200} {
			if response := fixture.sendCall(call, "", "If-None-Match: "+condition); response.status != expected || response.header.Get("ETag") != tag {
				t.Errorf("%s with condition=%s: got response=%+v, expected status=%d", call, condition, response, expected)
			}
		}
		allocated.Add(1)
		waitUntil(t, "the tag changes", func() bool { return fixture.sendCall(call, "", "If-None-Match: "+tag).status == http.StatusOK })
	}
}

func startFixtureWithLongNames(t *testing.T, poolCount int) *fixture {
	names := make([]string, poolCount)
	for index := range names {
		names[index] = fmt.Sprintf("%0250d", index)
	}
	return startFixtureWithPools(t, names...)
}

func TestListIsCompressedOnlyOnRequest(t *testing.T) {
	fixture := startFixtureWithLongNames(t, 100)
	expected := fixture.sendCall("GET /v1/pools", "", "Accept-Encoding: identity").body
	for accepted, encoding := range map[string]string{"gzip": "gzip", "br, GZIP;q=0.5": "gzip", "gzip;q=0": "", "br": "", ";": ""} {
		response := fixture.sendCall("GET /v1/pools", "", "Accept-Encoding: "+accepted)
		body := []byte(response.body)
		if encoding != "" {
			body, _ = fasthttp.AppendGunzipBytes(nil, body)
		}
		if response.header.Get("Content-Encoding") != encoding || response.header.Get("Vary") != "Accept-Encoding" || strings.TrimSpace(string(body)) != expected {
			t.Errorf("accepted=%q: got header=%v and body=%.80q", accepted, response.header, body)
		}
	}
}

func TestUnreadListsAreBounded(t *testing.T) {
	fixture := startFixtureWithLongNames(t, 20_000)
	lists := fixture.server.lists
	lists.mutex.Lock()
	lists.maxUnsentBytes = 1 << 20
	lists.mutex.Unlock()
	t.Run("with a reader", func(t *testing.T) {
		parent := fixture.t
		fixture.t = t
		fixture.startRead("/v1/pools")
		fixture.t = parent
		fixture.sendCall("GET /v1/pools?limit=100", "").assertContains(t, 503, "overloaded")
		fixture.sendCall("GET /v1/pools?limit=1", "").assertContains(t, 200, "next_cursor")
	})
	waitUntil(t, "a list is admitted again", func() bool { return fixture.sendCall("GET /v1/pools?limit=100", "").status == http.StatusOK })
}

func TestCallersShareOnlyABodyThatIsRecentEnough(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		table := poolview.NewFollower(func(protocol.ChangePosition) *protocol.ChangePage {
			return &protocol.ChangePage{Next: protocol.ChangePosition{Epoch: 1}, Sites: []protocol.SiteCoverage{{AgeMillis: 500, IsComplete: true}}}
		})
		table.ReadChanges(protocol.ChangePosition{})
		writer, notBefore := NewPoolListWriter(table), poolview.GetOldestCompleteTime()
		if first := writer.getBody(poolview.PoolFilter{}, notBefore); !first.page.Complete || first != writer.getBody(poolview.PoolFilter{}, notBefore) {
			t.Errorf("body=%s is incomplete or was not shared", first.plain)
		}
		if later := writer.getBody(poolview.PoolFilter{}, time.Now()); later.page.Complete {
			t.Errorf("got body=%s for a call that needs a newer reading", later.plain)
		}
		time.Sleep(time.Minute)
	})
}

func TestEqualListsShareMemoryAtAnyInterval(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		var allocated atomic.Int64
		table := poolview.NewFollower(func(since protocol.ChangePosition) *protocol.ChangePage {
			page := &protocol.ChangePage{Next: protocol.ChangePosition{Epoch: 1, Version: since.Version + 1}, Sites: []protocol.SiteCoverage{{IsComplete: true}}}
			page.AddPool(protocol.MakePoolFigures(&protocol.PoolCounters{Pool: "show", Limit: 9, Allocated: allocated.Load()}, true))
			return page
		})
		table.ReadChanges(protocol.ChangePosition{})
		writer := NewPoolListWriter(table)
		var bodies []*listBody
		for _, allocatedCount := range []int64{1, 1, 1, 2, 2} {
			allocated.Store(allocatedCount)
			time.Sleep(10 * listSharingTime)
			bodies = append(bodies, writer.getBody(poolview.PoolFilter{}, poolview.GetOldestCompleteTime()))
			writer.acquireBody(bodies[len(bodies)-1])
		}
		if expected := 2 * len(bodies[0].plain); writer.unsentBytes != expected {
			t.Errorf("got unsentBytes=%d for two distinct lists, expected %d", writer.unsentBytes, expected)
		}
		for _, body := range bodies {
			writer.releaseBody(body)
		}
		if writer.unsentBytes != 0 || len(writer.unsentContents) != 0 {
			t.Errorf("got unsentBytes=%d and content_count=%d without readers", writer.unsentBytes, len(writer.unsentContents))
		}
		time.Sleep(time.Minute)
	})
}
