package main

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/client"
)

// unitCounts has the positive number of units of each order and pool.
type unitCounts map[string]int64

func (counts unitCounts) addUnits(orderNumber, pool string, quantity int64) {
	key := orderNumber + " " + pool
	if counts[key] += quantity; counts[key] == 0 {
		delete(counts, key)
	}
}

// feedState is one row, so that a crash cannot separate the cursor from the effects of its events.
type feedState struct {
	Cursors map[string]string
	Units   unitCounts
}

// reconcileOrders requires that every order is finished. It returns the units sold of each pool, unless the orders differ
// from the feed or from an audit.
func (shop *shop) reconcileOrders(ctx context.Context, pools []string) (map[string]int64, error) {
	orders, err := shop.listOrders()
	if err != nil {
		return nil, err
	}
	orderUnits, soldUnits := unitCounts{}, map[string]int64{}
	for _, order := range orders {
		for _, item := range order.Items {
			if order.State == statePaid {
				orderUnits.addUnits(order.Number, item.Pool, item.Quantity)
				soldUnits[item.Pool] += item.Quantity
			}
		}
	}
	feedUnits, err := shop.readFeeds(ctx, pools)
	if err != nil {
		return nil, err
	} else if !maps.Equal(orderUnits, feedUnits) {
		return nil, fmt.Errorf("the orders have units=%v, but the feed has %v", orderUnits, feedUnits)
	}
	for _, pool := range pools {
		audit, err := shop.escrow.AuditPool(ctx, pool)
		if err != nil {
			return nil, err
		} else if audit.Allocated != soldUnits[pool] {
			return nil, fmt.Errorf("pool=%s has allocated=%d and complete=%t, but the orders have %d units", pool, audit.Allocated, audit.Complete, soldUnits[pool])
		}
	}
	return soldUnits, nil
}

// readFeeds continues each site's feed to its end.
func (shop *shop) readFeeds(ctx context.Context, pools []string) (unitCounts, error) {
	state := feedState{map[string]string{}, unitCounts{}}
	if err := shop.database.readRow("shop", "feed", &state); err != nil {
		return nil, err
	}
	cluster, err := shop.escrow.GetCluster(ctx)
	if err != nil {
		return nil, err
	}
	for _, site := range cluster.Sites {
		for isAtEnd := false; !isAtEnd; {
			page, err := shop.escrow.ReadEvents(ctx, client.EventQuery{Site: site.Name, Cursor: state.Cursors[site.Name]})
			if err != nil {
				return nil, err
			}
			for _, event := range page.Events {
				if slices.Contains(pools, event.Pool) {
					state.Units.addUnits(event.Reference, event.Pool, getAllocatedDelta(event))
				}
			}
			state.Cursors[site.Name], isAtEnd = page.NextCursor, page.Complete && len(page.Events) < api.DefaultEventLimit
			if err := shop.database.writeRow("shop", "feed", state); err != nil {
				return nil, err
			}
		}
	}
	return state.Units, nil
}

func getAllocatedDelta(event client.Event) int64 {
	switch event.Type {
	case api.EventGranted, api.EventHeld:
		return event.Quantity
	case api.EventReleased, api.EventExpired, api.EventCancelled:
		return -event.Quantity
	}
	return 0
}
