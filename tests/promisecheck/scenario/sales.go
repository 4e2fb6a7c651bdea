package scenario

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
	"github.com/escrowd/escrowd/tests/promisecheck/traffic"
)

// openAndCloseDuringCut checks what the record cannot: the effect of calls that are still pending at another site.
func openAndCloseDuringCut(run *run) {
	const pool = "show"
	run.startLoad()
	opensAt := time.Now().Add(3 * time.Second).Truncate(time.Millisecond)
	run.sendRequest("iad-0", record.Request{Operation: record.CreatePool, Pool: pool, Quantity: 90_000, OpensAt: record.ConvertTime(opensAt)})
	// Most shards have no part of this pool, and must not prove it sold out while it is closed.
	run.sendRequest("iad-0", record.Request{Operation: record.CreatePool, Pool: "small", Quantity: 1, OpensAt: record.ConvertTime(opensAt)})
	run.attemptGrants(run.listNodes(running), "small", 2, 500*time.Millisecond)
	run.attemptGrants(run.listNodes(running), pool, 1, 500*time.Millisecond)
	run.injectFault("cut", "fra", "iad")
	run.injectFault("cut", "fra", "sfo")
	run.attemptGrants(initialVoters, pool, 1, time.Until(opensAt))
	run.buyUnits("fra-0", pool, 10, 1)

	closeSale := record.Request{Operation: record.ClosePool, Pool: pool, ID: "first close"}
	run.expectPendingSite("iad-0", closeSale, "fra")
	run.expectNoGrant(pool, "iad-1", "sfo-0")
	run.buyUnits("fra-1", pool, 10, 1)
	run.expectPendingSite("sfo-0", record.Request{Operation: record.OpenPool, Pool: pool, ID: "open"}, "fra")
	run.expectPendingSite("fra-0", closeSale, "iad")
	run.expectNoGrant(pool, initialVoters...)

	// The repeat at fra does not undo the open, which reaches fra by itself although every node restarts.
	run.killNodes(run.listNodes(running)...)
	run.injectFault("heal")
	run.expectRecovery()
	run.sleepFor(2 * time.Second)
	run.buyUnits("fra-2", pool, 10, 1)
	run.sendRequest("fra-0", closeSale)
	run.buyUnits("fra-2", pool, 10, 1)

	run.sendThroughEveryNode(record.Request{Operation: record.ClosePool, Pool: pool, ID: "second close"})
	run.killNodes(run.listNodes(running)...)
	run.wipeDisks("fra-0", "iad-1", "sfo-2")
	run.expectRecovery()
	run.expectNoGrant(pool, run.listNodes(running)...)
}

func (run *run) sendThroughEveryNode(request record.Request) {
	var group errgroup.Group
	for _, endpoint := range run.listEndpoints(run.listNodes(running)...) {
		group.Go(func() error {
			return run.client.RequireSuccess(run.ctx, traffic.Route{Endpoint: endpoint}, request, run.getRequestTimeout())
		})
	}
	run.requireSuccess(group.Wait())
}

// expectPendingSite repeats a request at one node until it is reported as saved, and as pending at the site.
func (run *run) expectPendingSite(nodeName string, request record.Request, site string) {
	run.logAction("%s %s through %s", request.Operation, request.Pool, nodeName)
	run.waitForNodes([]string{nodeName}, func(string) error {
		response := run.client.SendOnce(run.ctx, traffic.Route{Endpoint: run.listEndpoints(nodeName)[0]}, request)
		if _, sites, _ := strings.Cut(response.Body, `"pending_sites"`); !strings.Contains(sites, `"`+site+`"`) {
			return fmt.Errorf("expected pending_sites with site=%s, got response=%+v", site, response)
		}
		return nil
	})
}

func (run *run) expectNoGrant(pool string, nodeNames ...string) {
	if grantedCount := run.attemptGrants(nodeNames, pool, 1, 500*time.Millisecond); grantedCount > 0 {
		run.requireSuccess(fmt.Errorf("granted_count=%d, although pool=%s is closed", grantedCount, pool))
	}
}

// delayCopiesUntilOpening pauses a site that relays single attempts. Other copies of those get 423, and the site resumes after the opening.
func delayCopiesUntilOpening(run *run) {
	const pool, attemptCount, attemptInterval = "show", 100, 5 * time.Millisecond
	relayNodes := []string{"sfo-0", "sfo-1", "sfo-2"}
	opensAt := time.Now().Add(6 * time.Second).Truncate(time.Millisecond)
	run.sendRequest("fra-0", record.Request{Operation: record.CreatePool, Pool: pool, Quantity: 9000, OpensAt: record.ConvertTime(opensAt)})
	run.injectFault("cut", "fra", "iad")
	run.expectProgressFor(time.Until(opensAt) - time.Second)
	route := traffic.Route{Endpoint: run.listEndpoints("iad-0")[0]}
	var attempts sync.WaitGroup
	var closedCount atomic.Int64
	for index := range attemptCount { // They begin before the pause, and end after it.
		attempts.Go(func() {
			_ = traffic.Sleep(run.ctx, time.Duration(index)*attemptInterval)
			if run.client.SendOnce(run.ctx, route, run.makeGrant("fra", pool, 1)).Status == http.StatusLocked {
				closedCount.Add(1)
			}
		})
	}
	run.injectFault(append([]string{"pause"}, relayNodes...)...)
	run.injectFault("heal")
	if attempts.Wait(); closedCount.Load() == 0 {
		run.requireSuccess(fmt.Errorf("none of attemptCount=%d attempts got 423", attemptCount))
	}
	run.sleepFor(time.Until(opensAt))
	run.resumeNodes(relayNodes...)
	run.expectProgressFor(2 * time.Second)
}
