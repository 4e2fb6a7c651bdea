package traffic

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

const (
	// availabilityTimeout outlasts the wait of a status for a site that has just failed.
	availabilityTimeout = 3500 * time.Millisecond
	maxListPageSize     = 10_000
)

// startAvailabilityReads polls the pools at every node and proxy. It adds a pool of which each site buys one unit per
// pollInterval and returns none, so that its allocated count dates a status.
func (load *Load) startAvailabilityReads(ctx context.Context, pools []*loadPool) error {
	client, clockPool := load.client, load.workload.PoolPrefix+"-clock"
	if err := client.CreatePool(ctx, clockPool, ampleLimit, load.workload.Timeout); err != nil {
		return err
	}
	for site, endpoints := range client.siteEndpoints {
		load.goroutines.Go(func() {
			for index := 0; Sleep(load.arrivals, pollInterval) == nil; index++ {
				grant := record.Request{Operation: record.Grant, GrantID: client.NewID(site), Pool: clockPool, Quantity: 1}
				load.goroutines.Go(func() { client.SendOnce(ctx, Route{Endpoint: endpoints[index%len(endpoints)]}, grant) })
			}
		})
	}
	for index, endpoint := range client.endpoints {
		random := rand.New(rand.NewPCG(load.workload.Seed, uint64(index)))
		load.goroutines.Go(func() {
			for Sleep(load.arrivals, pollInterval) == nil {
				reads := []record.Request{
					{Operation: record.GetPool, Pool: clockPool},
					{Operation: record.GetPool, Pool: pools[random.IntN(len(pools))].getName()},
					{Operation: record.ListPools, Pool: load.workload.PoolPrefix, Quantity: maxListPageSize},
				}
				readContext, cancel := context.WithTimeout(load.arrivals, availabilityTimeout)
				client.SendOnce(readContext, Route{Endpoint: endpoint, DriverIndex: random.Int()}, reads[random.IntN(len(reads))])
				cancel()
			}
		})
	}
	return nil
}
