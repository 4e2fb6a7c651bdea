package scenario

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// raceCartsForLastUnits has no other load, so the bounds are exact: a round without a winner is a false sold_out, and
// one with two is an oversell. In every third round a node is killed while the carts gather their units.
func raceCartsForLastUnits(run *run) {
	const roundCount, limit = 18, 3
	nodeNames := run.listNodes(running)
	for round := range roundCount {
		var items []record.Item
		for index := range record.MaxItemCount {
			items = append(items, record.Item{Pool: fmt.Sprintf("round-%d-%d", round, index), Quantity: limit})
			run.createPool(items[index].Pool, limit)
		}
		run.logAction("send the carts of round %d", round)
		client := run.client
		var carts errgroup.Group
		for index := range nodeNames {
			route := client.GetRoute(round*len(nodeNames) + index)
			cart := record.Request{Operation: record.Grant, GrantID: client.NewID(route.Endpoint.Site)}
			// Each cart omits one pool, so any two carts share one.
			omitted := (index + index/len(items)*round) % len(items)
			copy(cart.Items[:], slices.Delete(slices.Clone(items), omitted, omitted+1))
			carts.Go(func() error {
				_, err := client.SendWithTimeout(run.ctx, route, cart, run.options.ProgressTimeout)
				return err
			})
		}
		if round%3 == 2 {
			run.sleepFor(time.Duration(round) * 5 * time.Millisecond)
			run.killNodes(nodeNames[round/2])
		}
		run.requireSuccess(carts.Wait())
		run.startStoppedNodes()
		run.waitUntilReady()
	}
}
