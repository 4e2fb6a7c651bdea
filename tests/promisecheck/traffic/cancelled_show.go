package traffic

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// cancelledShowInterval is the wait between the deletion of one show and the creation of the next.
const cancelledShowInterval = 500 * time.Millisecond

// runCancelledShows makes choices and exchanges meet deleted pools, until the arrivals end. Every second show is a child of its replacement.
func (load *Load) runCancelledShows(ctx context.Context, prefix string, tourPools []*loadPool) {
	random := rand.New(rand.NewPCG(load.workload.Seed, uint64(len(tourPools))))
	createPool := func(name, parent string) bool {
		creation := record.Request{Operation: record.CreatePool, Pool: name, Parent: parent, Quantity: ampleLimit, IsTour: true}
		return load.sendRequest(ctx, load.client.GetRoute(random.Int()), creation).IsSuccess()
	}
	replacement := prefix + "replacement"
	if !createPool(replacement, "") {
		return
	}
	for index := 0; Sleep(load.arrivals, cancelledShowInterval) == nil; index++ {
		show := &loadPool{limit: ampleLimit}
		show.name.Store(prefix + "show-" + load.client.NewID(""))
		if createPool(show.getName(), []string{"", replacement}[index%2]) {
			makeOrder := func() *order { return load.makeOrder(ctx, show, rand.New(rand.NewPCG(random.Uint64(), 0))) }
			cancelShow(makeOrder, replacement, tourPools[random.IntN(len(tourPools))].getName())
		}
	}
}

// cancelShow moves an order from its show to replacement, and deletes the show beside a choice and an exchange that want its units.
func cancelShow(makeOrder func() *order, replacement, otherOption string) {
	moved := makeOrder()
	show := moved.poolName
	makeAmendment := func(id string, changes ...record.Item) record.Request {
		amendment := moved.makeRequest(record.Amend)
		amendment.ID, amendment.Changes = id, record.SortItems(changes)
		return amendment
	}
	makeExchange := func(id, source, target string, quantity int64) record.Request {
		return makeAmendment(id, record.Item{Pool: source, Quantity: -quantity}, record.Item{Pool: target, Quantity: quantity})
	}
	makeChoice := func(secondOption string) *order {
		choice := makeOrder()
		choice.grant.Pool, choice.grant.AnyOf = "", [record.MaxItemCount]string{show, secondOption}
		return choice
	}
	moved.grant.Quantity = 4
	release := moved.makeRelease("refund", 1)
	release.Pool = show
	writes := []record.Request{moved.grant, release, makeAmendment("extra", record.Item{Pool: show, Quantity: 1}), makeExchange("move", show, replacement, 4)}
	for _, write := range writes {
		if !moved.sendRequest(write).IsSuccess() { // The deletion would end the order.
			return
		}
	}

	var race sync.WaitGroup
	rival, deleter := makeChoice(otherOption), makeOrder()
	race.Go(func() {
		rival.sleepUpTo(raceTTL)
		rival.sendRequest(rival.grant)
		rival.sendRequest(rival.makeRequest(record.Cancel))
	})
	race.Go(func() {
		if moved.sleepUpTo(raceTTL); moved.sendRequest(makeExchange("back", replacement, show, 1)).IsSuccess() {
			moved.sendRequest(makeExchange("second move", show, replacement, 1))
		}
	})
	deletion := record.Request{Operation: record.DeletePool, Pool: show, ID: "first"}
	isInUse := deleter.sendRequest(deletion).Status == http.StatusConflict
	if race.Wait(); isInUse {
		deletion.ID = "second"
		deleter.sendRequest(deletion)
	}

	for _, request := range append(writes, makeExchange("late", replacement, show, 1), moved.makeRequest(record.GetGrant)) {
		moved.sendRequest(request)
	}
	closed, unused := makeChoice(replacement), makeChoice(replacement)
	closed.sendRequest(closed.makeRequest(record.Confirm)) // Its 404 closes the id.
	closed.sendRequest(closed.grant)
	unused.sendRequest(unused.grant)
}
