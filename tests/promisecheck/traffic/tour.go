package traffic

import (
	"context"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

const (
	presaleChannel = "fan-club"
	// maxScheduleCount keeps several loads below a pool's limit on schedules.
	maxScheduleCount = 60
)

// tourPools lists each parent before its children, whose limits add up to more than its own.
var tourPools = []struct {
	name, parent string
	limit        int64
	isScheduled  bool
}{
	{name: "all", limit: 36},
	{name: "venue", parent: "all", limit: 22},
	{name: "stalls", parent: "venue", limit: 14},
	{name: "circle", parent: "venue", limit: 8},
	{name: "box", parent: "venue", limit: 6, isScheduled: true},
	{name: "club", parent: "all", limit: 16, isScheduled: true},
	{name: "floor", parent: "club", limit: 20},
	{name: "parking", limit: 10},
}

// startTour creates a tree of pools, and sells it with choices, amendments and presales.
func (load *Load) startTour(ctx context.Context) error {
	prefix := load.workload.PoolPrefix + "-tour-"
	var pools []*loadPool
	for index, entry := range tourPools {
		creation := record.Request{Operation: record.CreatePool, Pool: prefix + entry.name, Quantity: entry.limit, IsTour: true}
		if entry.parent != "" {
			creation.Parent = prefix + entry.parent
		}
		if err := load.client.RequireSuccess(ctx, load.client.GetRoute(index), creation, load.workload.Timeout); err != nil {
			return err
		}
		pool := &loadPool{limit: entry.limit}
		pool.name.Store(creation.Pool)
		pools = append(pools, pool)
		if entry.isScheduled {
			load.goroutines.Go(func() { load.runPresales(ctx, creation.Pool, rand.New(rand.NewPCG(uint64(index), load.workload.Seed))) })
		}
	}
	load.goroutines.Go(func() {
		load.generateOrders(ctx, pools, max(1, load.workload.OrdersPerSecond/3), load.workload.Seed<<32, func(order *order) { order.runTourOrder(pools) })
	})
	load.goroutines.Go(func() { load.runCancelledShows(ctx, prefix, pools) })
	return nil
}

// runPresales repeats one cycle: the pool is closed, open for presaleChannel, closed, and open for all.
func (load *Load) runPresales(ctx context.Context, pool string, random *rand.Rand) {
	for range maxScheduleCount {
		start := time.Now().UTC().Truncate(time.Millisecond).Add(salePhaseDuration / 2)
		load.sendRequest(ctx, load.client.GetRoute(random.Int()), record.Request{Operation: record.Schedule, Pool: pool, ID: load.client.NewID(""), Windows: [...]record.Window{
			{Channel: presaleChannel, OpensAt: start, ClosesAt: start.Add(salePhaseDuration)},
			{OpensAt: start.Add(3 * salePhaseDuration / 2)},
		}})
		if Sleep(load.arrivals, 5*salePhaseDuration) != nil {
			return
		}
	}
}

// runTourOrder buys, races random changes of the grant, and returns its units.
func (order *order) runTourOrder(pools []*loadPool) {
	// The order stays within these pools, so that record.Items holds its responses.
	names := []string{order.poolName}
	for _, index := range order.random.Perm(len(pools)) {
		if pools[index] != order.pool && len(names) < len(record.Items{}) {
			names = append(names, pools[index].getName())
		}
	}
	order.drawTourGrant(names)
	if order.load.workload.HasRemoteWrites && order.random.IntN(6) == 0 {
		order.remoteOperation = record.Amend
	}
	ttl := []time.Duration{0, longTTL, 2 * raceTTL}[order.random.IntN(3)]
	if !order.sendGrant(ttl) {
		return
	}
	for round := range 1 + order.random.IntN(2) {
		order.sleepUpTo(2 * raceTTL)
		grant := getBody(order.sendRequest(order.makeRequest(record.GetGrant)))
		items := record.Request{Pool: grant.Pool, Items: grant.Items}.GetItems().ListItems()
		if len(items) == 0 { // The run has ended, or the checks report the response.
			return
		}
		amendment := order.drawAmendment("first-"+strconv.Itoa(round), names, items)
		release := order.makeRequest(record.Release)
		release.ID, release.Pool, release.Quantity = strconv.Itoa(round), items[order.random.IntN(len(items))].Pool, order.random.Int64N(2)
		rivals := []record.Request{
			amendment, order.drawAmendment("second-"+strconv.Itoa(round), names, items), release,
			order.makeRequest(record.Confirm), order.makeRequest(record.GetGrant), order.makeRequest(record.Cancel),
		}
		order.sendConcurrently(amendment, rivals[order.random.IntN(len(rivals))])
	}
	// The last orders keep their units, for the audits.
	if order.load.arrivals.Err() == nil {
		order.finishGrant()
	}
}

func (order *order) drawTourGrant(names []string) {
	grant := &order.grant
	grant.Reference, grant.Channel = strconv.Itoa(order.random.Int()), []string{"", presaleChannel, "partner"}[order.random.IntN(3)]
	switch order.random.IntN(5) {
	case 0:
		grant.Items = record.SortItems([]record.Item{{Pool: names[0], Quantity: grant.Quantity}, {Pool: names[1], Quantity: 1}})
		grant.Pool, grant.Quantity = "", 0
	case 1, 2:
		copy(grant.AnyOf[:], names[:1+order.random.IntN(len(grant.AnyOf))])
		grant.Pool, grant.MinQuantity = "", order.random.Int64N(grant.Quantity+1)
	case 3:
		grant.MinQuantity = 1 + order.random.Int64N(grant.Quantity)
	}
}

// drawAmendment returns an addition, a removal from one of items, or an exchange.
func (order *order) drawAmendment(id string, names []string, items []record.Item) record.Request {
	changes := []record.Item{
		{Pool: names[order.random.IntN(len(names))], Quantity: 1 + order.random.Int64N(3)},
		{Pool: items[order.random.IntN(len(items))].Pool, Quantity: -1 - order.random.Int64N(2)},
	}
	if index := order.random.IntN(2); changes[0].Pool == changes[1].Pool || order.random.IntN(3) == 0 {
		changes = changes[index : index+1]
	}
	amendment := order.makeRequest(record.Amend)
	amendment.ID, amendment.Changes = id, record.SortItems(changes)
	amendment.IfState = []string{"", "", "", "", "held", "confirmed"}[order.random.IntN(6)]
	return amendment
}
