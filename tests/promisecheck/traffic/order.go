package traffic

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// orderScripts are the lifecycles from which each order draws one.
var orderScripts = []func(*order){
	(*order).buyAndRelease,
	(*order).raceReleases,
	(*order).confirmHold,
	(*order).raceConfirmWithExpiry,
	(*order).raceConfirmWithRelease,
	(*order).abandonHold,
	(*order).raceCancelWithGrant,
	(*order).raceWriteWithGrant,
	(*order).reuseID,
	(*order).adjustLimit,
}

const (
	// longTTL outlasts every run.
	longTTL = 30 * 24 * time.Hour
	// raceTTL is the TTL of a hold whose expiry races a request.
	raceTTL = 200 * time.Millisecond
)

// order is the lifecycle of one grant id.
type order struct {
	ctx    context.Context
	load   *Load
	random *rand.Rand
	route  Route
	pool   *loadPool
	// poolName is the name that pool had at the start of the order.
	poolName string
	// isScarce is set if any pool of the grant can sell out.
	isScarce bool
	grant    record.Request
	// remoteOperation, unless it is "", is sent with remote durability.
	remoteOperation record.Operation
	// writeLock is described at sendOnRoute.
	writeLock sync.RWMutex
}

func (load *Load) makeOrder(ctx context.Context, pool *loadPool, random *rand.Rand) *order {
	order := &order{ctx: ctx, load: load, random: random, pool: pool, poolName: pool.getName(), isScarce: pool.isScarce()}
	order.route = order.drawRoute()
	if load.workload.HasRemoteWrites {
		order.remoteOperation = []record.Operation{"", "", "", record.Grant, record.Confirm, record.Release}[random.IntN(6)]
	}
	order.grant.GrantID = order.drawID()
	order.grant = order.makeRequest(record.Grant)
	order.grant.Pool, order.grant.Quantity = order.poolName, 1+random.Int64N(6)
	return order
}

func (order *order) runScript(scripts []func(*order)) {
	scripts[order.random.IntN(len(scripts))](order)
}

func (order *order) buyAndRelease() {
	if order.sendGrant(0) {
		order.sleepUpTo(time.Second)
		order.sendRequest(order.makeRelease("partial", 1))
		order.finishGrant()
	}
}

func (order *order) raceReleases() {
	if order.sendGrant(0) {
		order.sleepUpTo(time.Second)
		order.sendConcurrently(order.makeRelease("first", 2), order.makeRelease("first", 2), order.makeRelease("second", 3))
		order.finishGrant()
	}
}

func (order *order) confirmHold() {
	if order.sendGrant(longTTL) {
		order.sleepUpTo(time.Second)
		if order.random.IntN(4) > 0 {
			order.sendRequest(order.makeRequest(record.Confirm))
		}
		order.finishGrant()
	}
}

func (order *order) raceConfirmWithExpiry() {
	if order.sendGrant(raceTTL) {
		order.sleepUpTo(3 * raceTTL / 2)
		order.sendRequest(order.makeRequest(record.Confirm))
		order.sleepUpTo(3 * raceTTL)
		order.finishGrant()
	}
}

func (order *order) raceConfirmWithRelease() {
	if order.sendGrant(time.Second) {
		order.sendConcurrently(order.makeRequest(record.Confirm), order.makeRelease("all", 0), order.makeRequest(record.GetGrant))
	}
}

func (order *order) abandonHold() {
	if order.sendGrant(time.Duration(1+order.random.IntN(1000)) * time.Millisecond) {
		order.waitForExpiry()
	}
}

func (order *order) waitForExpiry() {
	for isHeld(order.sendRequest(order.makeRequest(record.GetGrant))) {
		order.sleepUpTo(time.Second)
	}
}

func (order *order) raceCancelWithGrant() {
	order.sendConcurrently(order.grant, order.makeRequest(record.Cancel))
	order.sendRequest(order.makeRequest(record.GetGrant))
}

func (order *order) raceWriteWithGrant() {
	write := order.makeRequest([]record.Operation{record.Confirm, record.Release}[order.random.IntN(2)])
	order.sendConcurrently(order.grant, write)
	order.sendRequest(write)
	order.finishGrant()
}

func (order *order) reuseID() {
	conflicting := order.grant
	if conflicting.Items.IsEmpty() {
		conflicting.Quantity++
	}
	for index := range conflicting.Items.ListItems() {
		conflicting.Items[index].Quantity++
	}
	order.sendConcurrently(order.grant, order.grant, conflicting)
	order.finishGrant()
}

func (order *order) adjustLimit() {
	for _, delta := range []int64{-1, 1} {
		adjustment := record.Request{Operation: record.Adjust, ID: order.drawID(), Pool: order.poolName, Quantity: delta}
		if !order.sendRequest(adjustment).IsSuccess() {
			return
		}
	}
}

// finishGrant reads the grant, and returns the units of a small pool so that it keeps selling.
func (order *order) finishGrant() {
	order.sendRequest(order.makeRequest(record.GetGrant))
	if order.isScarce {
		order.sendRequest(order.makeRequest([]record.Operation{record.Release, record.Cancel}[order.random.IntN(2)]))
	}
}

// sendGrant repeats the grant once if its pool is closed, after a read that would show an effect of the refused attempt.
// It cancels an id whose refusal is not saved.
func (order *order) sendGrant(ttl time.Duration) (isGranted bool) {
	order.grant.TTLMillis = ttl.Milliseconds()
	response := order.sendRequest(order.grant)
	if response.Status == http.StatusLocked {
		order.sleepUpTo(salePhaseDuration)
		order.sendRequest(order.makeRequest(record.GetGrant))
		response = order.sendRequest(order.grant)
	}
	if response.Status == http.StatusLocked || response.Status == http.StatusNotFound {
		order.sendRequest(order.makeRequest(record.Cancel))
	}
	return response.IsSuccess()
}

// sendRequest waits for a decision, and sometimes repeats the request on another route.
func (order *order) sendRequest(request record.Request) record.Response {
	response := order.sendOnRoute(order.route, request)
	if order.random.IntN(8) == 0 {
		order.sendOnRoute(order.drawRoute(), request)
	}
	return response
}

// sendOnRoute keeps a response from including an unanswered release, extension or amendment, if a settlement may follow.
// The order's line could not list that call's id, so its repeat would be applied again.
func (order *order) sendOnRoute(route Route, request record.Request) record.Response {
	switch {
	case !order.load.workload.HasRemoteWrites || request.Operation.IsRead():
	case request.Operation == record.Release || request.Operation == record.Extend || request.Operation == record.Amend:
		order.writeLock.Lock()
		defer order.writeLock.Unlock()
	default:
		order.writeLock.RLock()
		defer order.writeLock.RUnlock()
	}
	return order.load.sendRequest(order.ctx, route, request)
}

func (order *order) sendConcurrently(requests ...record.Request) {
	var group sync.WaitGroup
	for _, request := range requests {
		route := order.drawRoute()
		group.Go(func() { order.sendOnRoute(route, request) })
	}
	group.Wait()
}

func (order *order) makeRequest(operation record.Operation) record.Request {
	request := record.Request{Operation: operation, GrantID: order.grant.GrantID}
	if operation == order.remoteOperation {
		request.Durability = "remote"
	}
	return request
}

func (order *order) makeRelease(id string, quantity int64) record.Request {
	release := order.makeRequest(record.Release)
	release.ID, release.Quantity = id, quantity
	if quantity > 0 && !order.grant.Items.IsEmpty() {
		release.Pool = order.poolName
	}
	return release
}

func (order *order) drawRoute() Route { return order.load.client.GetRoute(order.random.Int()) }

// drawID returns an id that is usually homed in the order's site. Two in five name a shard, unless their node is down.
func (order *order) drawID() string {
	switch client := order.load.client; order.random.IntN(10) {
	case 0:
		return client.NewID("") + " ü%?#/x" // Needs percent-encoding.
	case 1:
		return client.NewID(order.drawRoute().Endpoint.Site)
	case 2, 3, 4, 5:
		ctx, cancel := context.WithTimeout(order.ctx, hedgeDelay)
		defer cancel()
		if id, err := client.FetchID(ctx, order.route.Endpoint, order.random.IntN(2) == 0, order.poolName); err == nil {
			return id
		}
	}
	return order.load.client.NewID(order.route.Endpoint.Site)
}

func (order *order) sleepUpTo(maxDuration time.Duration) {
	_ = Sleep(order.ctx, time.Duration(order.random.Int64N(int64(maxDuration))))
}

func isHeld(response record.Response) bool { return getBody(response).State == "held" }

// getBody ignores a malformed body, which the checks report from the record.
func getBody(response record.Response) record.Body {
	body, _ := record.ParseBody(response.Body)
	return body
}
