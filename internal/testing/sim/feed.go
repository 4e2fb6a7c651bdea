package sim

import (
	"fmt"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// feedConsumer rebuilds every pool from the shards' event feeds alone.
type feedConsumer struct {
	positions map[topology.ShardID]uint64
	// totals has no Free or InFlight.
	totals map[string]*PoolTotals
	items  map[feedItemKey]*feedItem
	// sales has the pools whose creation has been read.
	sales map[string]protocol.SaleStatus
}

type feedItemKey struct{ grantID, pool string }

type feedItem struct {
	isGranted, isHeld bool
	remaining         int64
}

func newFeedConsumer() feedConsumer {
	return feedConsumer{map[topology.ShardID]uint64{}, map[string]*PoolTotals{}, map[feedItemKey]*feedItem{}, map[string]protocol.SaleStatus{}}
}

// applyEvent checks that the event can follow the earlier ones of its grant.
func (consumer *feedConsumer) applyEvent(event *protocol.Event) error {
	if event.Type == protocol.EventPurged {
		delete(consumer.totals, event.Pool)
		return nil
	}
	totals := getOrAddEntry(consumer.totals, event.Pool)
	if event.Type.IsLifecycle() {
		if _, isCreated := consumer.sales[event.Pool]; isCreated == (event.Type == protocol.EventCreated) {
			return fmt.Errorf("event=%+v cannot follow isCreated=%t", *event, isCreated)
		}
		consumer.sales[event.Pool] = event.Sale
	}
	if event.GrantID == "" {
		totals.Limit += event.Quantity
		return nil
	}
	item := getOrAddEntry(consumer.items, feedItemKey{event.GrantID, event.Pool})
	previous, isValid := *item, false
	switch isWhole := event.Quantity == item.remaining; event.Type {
	case protocol.EventGranted, protocol.EventHeld:
		isValid, *item = !item.isGranted, feedItem{true, event.Type == protocol.EventHeld, event.Quantity}
	case protocol.EventConfirmed, protocol.EventExtended:
		isValid, item.isHeld = item.isHeld && isWhole, event.Type == protocol.EventExtended
	case protocol.EventAmended:
		if item.remaining == 0 { // The item has had no event of a confirm.
			item.isGranted, item.isHeld = true, event.PreviousState == protocol.StateHeld
			previous = *item
		}
		item.remaining += event.Quantity
		isValid = item.remaining >= 0
	case protocol.EventReleased:
		isValid, item.remaining = event.Quantity <= item.remaining, item.remaining-event.Quantity
	case protocol.EventCancelled, protocol.EventExpired:
		isValid, item.remaining = isWhole && (item.isHeld || event.Type == protocol.EventCancelled), 0
	default:
	}
	if !isValid || event.Quantity == 0 || event.Quantity < 0 && event.Type != protocol.EventAmended || !previous.hasPreviousState(event) {
		return fmt.Errorf("event=%+v cannot follow state=%+v", *event, previous)
	}
	totals.Allocated += item.remaining - previous.remaining
	totals.Held += item.getHeldUnits() - previous.getHeldUnits()
	return nil
}

// hasPreviousState accepts an unknown state in a release of formats 1 to 5, which has no time.
func (item *feedItem) hasPreviousState(event *protocol.Event) bool {
	switch event.PreviousState {
	case protocol.StateHeld:
		return item.isHeld
	case protocol.StateConfirmed:
		return item.isGranted && !item.isHeld
	default:
		return !item.isGranted || event.Type == protocol.EventReleased && event.TimeMillis == 0
	}
}

func (item *feedItem) getHeldUnits() int64 {
	if item.isHeld {
		return item.remaining
	}
	return 0
}

func (simulator *Simulator) makeFeedRequest(id topology.ShardID, maxLimit int) protocol.Request {
	query := &protocol.Query{Shard: id, Position: simulator.feed.positions[id], PageSize: drawLogUniform(simulator.random, 1, maxLimit)}
	return protocol.Request{Operation: protocol.OperationReadEvents, Query: query}
}

// consumePage ignores a page that another has overtaken.
func (simulator *Simulator) consumePage(call *Call) {
	query := call.Request.Query
	if !call.IsFinal() || simulator.loss.isUnsettled || query.Position != simulator.feed.positions[query.Shard] {
		return
	}
	if call.Response.Code != protocol.CodeOK {
		simulator.reportViolation("feed: %v at position=%d", call, query.Position)
		return
	}
	page := call.Response.Report.Events
	events, err := page.DecodeEvents()
	simulator.feed.positions[query.Shard] = page.NextPosition
	simulator.statistics["check: feed event"] += uint64(len(events))
	for index := 0; index < len(events) && err == nil; index++ {
		// A deposed leader can return events of a pool after its successor has skipped earlier ones as deleted.
		event := &events[index]
		if _, isDeleted := simulator.committed.getPool(event.Pool).deletedAt[query.Shard]; !isDeleted && (!event.IsUnverified || simulator.verifyRaise(event)) {
			err = simulator.feed.applyEvent(event)
		}
	}
	if err != nil {
		simulator.reportViolation("feed of shard %s: %w", formatID(query.Shard), err)
	}
}

func (simulator *Simulator) verifyRaise(event *protocol.Event) bool {
	request := protocol.Request{Operation: protocol.OperationVerifyRaise, ID: event.ChangeID, Pool: event.Pool, Query: &protocol.Query{Claim: event.Claim}}
	return simulator.Execute(0, request).Response.Code == protocol.CodeOK
}

// followFeeds reads short pages of random shards until endAt.
func (simulator *Simulator) followFeeds(endAt time.Duration) {
	if simulator.now >= endAt {
		return
	}
	id := drawElement(simulator.random, simulator.getServingCluster().ListShards())
	simulator.Submit(simulator.drawSiteNode(id.GetSiteIndex()), simulator.makeFeedRequest(id, 64), simulator.consumePage)
	simulator.Schedule(drawExponential(simulator.random, 100*time.Millisecond), func() { simulator.followFeeds(endAt) })
}

func (simulator *Simulator) readFeedsToEnd() {
	for shards := simulator.cluster.ListShards(); len(shards) > 0 && simulator.err == nil; {
		var calls []*Call
		for _, id := range shards {
			calls = append(calls, simulator.SubmitUntilFinal(id.GetSiteIndex(), simulator.makeFeedRequest(id, 10_000), nil))
		}
		simulator.WaitForResponses(calls...)
		shards = nil
		for _, call := range calls {
			if simulator.consumePage(call); simulator.err == nil && call.Response.Report.Events.HasMore {
				shards = append(shards, call.Request.Query.Shard)
			}
		}
	}
}

// auditFeeds compares the sum of all events with the committed counters.
func (simulator *Simulator) auditFeeds() {
	simulator.readFeedsToEnd()
	for _, pool := range simulator.listLivePools() {
		actual, expected := *getOrAddEntry(simulator.feed.totals, pool), simulator.GetTotals(pool)
		if status := simulator.committed.getShard(simulator.cluster.GetOrigin(pool)).ledger.GetPool(pool).GetSale().GetStatus(); !status.HasSameCause(simulator.feed.sales[pool]) {
			simulator.reportViolation("feed: the events of pool=%q end with sale=%+v, expected %+v", pool, simulator.feed.sales[pool], status)
		}
		if expected.Free, expected.InFlight = 0, 0; actual != expected {
			simulator.reportViolation("feed: the events of pool=%q add up to totals=%+v, expected %+v", pool, actual, expected)
		}
	}
}
