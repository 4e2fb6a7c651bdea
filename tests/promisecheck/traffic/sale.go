package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// saleLimits has the limit of each concurrent sequence of sales.
var saleLimits = []int64{12, ampleLimit}

// salePhaseDuration is how long a sale stays open or closed.
const salePhaseDuration = 700 * time.Millisecond

// makeSale returns the creation of a new pool that opens after one phase. Its name sorts between those of the permanent
// pools, so that a deleted item can have any index in a cart.
func (load *Load) makeSale(limit int64) record.Request {
	return record.Request{
		Operation: record.CreatePool, Pool: fmt.Sprintf("%s-%d-sale-%s", load.workload.PoolPrefix, limit, load.client.NewID("")), Quantity: limit,
		OpensAt: record.ConvertTime(time.Now().Add(salePhaseDuration).Truncate(time.Millisecond)),
	}
}

// runSales lets the pool open, closes and reopens it, and replaces it with a new one, until the arrivals end.
// It deletes every second pool while its orders are still in progress.
func (load *Load) runSales(ctx context.Context, pool *loadPool, random *rand.Rand) {
	sendRequest := func(request record.Request) record.Response {
		return load.sendRequest(ctx, load.client.GetRoute(random.Int()), request)
	}
	for saleIndex := 0; Sleep(load.arrivals, 2*salePhaseDuration) == nil; saleIndex++ {
		name := pool.getName()
		closeSale := record.Request{Operation: record.ClosePool, Pool: name, ID: "close"}
		// The second close is a replay, which must leave the pool open.
		for _, request := range []record.Request{closeSale, {Operation: record.OpenPool, Pool: name, ID: "open"}, closeSale} {
			if sendRequest(request); Sleep(load.arrivals, salePhaseDuration) != nil {
				return
			}
		}
		next := load.makeSale(pool.limit)
		if !sendRequest(next).IsSuccess() {
			return
		}
		pool.name.Store(next.Pool)
		if saleIndex%2 == 1 {
			sendRequest(record.Request{Operation: record.ClosePool, Pool: name, ID: "end"})
		} else {
			load.deleteSale(name, next.Pool, sendRequest, load.client.NewID(load.client.GetRoute(random.Int()).Endpoint.Site))
		}
	}
}

// deleteSale gives id an order in the pool, deletes that, and then requests units of nextPool with the same id.
func (load *Load) deleteSale(pool, nextPool string, sendRequest func(record.Request) record.Response, id string) {
	cancel := record.Request{Operation: record.Cancel, GrantID: id}
	sendRequest(record.Request{Operation: record.Grant, GrantID: id, Pool: pool, Quantity: 1})
	outcome := getBody(sendRequest(cancel)).Outcome
	if sendRequest(record.Request{Operation: record.DeletePool, ID: "delete", Pool: pool}).Status == http.StatusConflict {
		sendRequest(record.Request{Operation: record.DeletePool, ID: "delete", Pool: pool, IsForced: true})
	}
	if load.workload.ReusesIDs && (outcome == "granted" || outcome == "sold_out") {
		sendRequest(record.Request{Operation: record.ReuseID, ID: id, Pool: nextPool, Quantity: 1})
		sendRequest(cancel)
		sendRequest(record.Request{Operation: record.ReuseID, ID: id, Pool: nextPool, Quantity: 2})
	}
}
