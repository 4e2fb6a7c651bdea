package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func (node *singleNode) readEvents(position uint64) (descriptions []string, nextPosition uint64) {
	page := node.execute(protocol.Request{Operation: protocol.OperationReadEvents, Query: &protocol.Query{Position: position, PageSize: 100}}).Report.Events
	events, err := page.DecodeEvents()
	if err != nil {
		node.t.Fatal(err)
	}
	for _, event := range events {
		descriptions = append(descriptions, fmt.Sprint(event.Type, " ", event.Pool))
	}
	return descriptions, page.NextPosition
}

func (node *singleNode) advanceTime(duration time.Duration) {
	const step = 50 * time.Millisecond
	for range duration / step {
		node.now = Time{Monotonic: node.now.Monotonic + step, WallMillis: node.now.WallMillis + step.Milliseconds()}
		node.executor.Drain()
		if err := node.engine.Advance(node.now); err != nil {
			node.t.Fatal(err)
		}
	}
}

func TestEventsOfADeletedPoolLastForTheRetention(t *testing.T) {
	const retention = 10 * time.Minute
	path := t.TempDir()
	node, closeNode := openSingleNode(t, path)
	node.engine.config.Cluster.EventRetention = retention
	expectEvents := func(position uint64, expected ...string) (nextPosition uint64) {
		t.Helper()
		actual, nextPosition := node.readEvents(position)
		if !slices.Equal(actual, expected) {
			t.Fatalf("position=%d: events=%q, expected %q", position, actual, expected)
		}
		return nextPosition
	}
	for _, pool := range []string{"first", "second"} {
		node.execute(protocol.Request{Operation: protocol.OperationCreatePool, Pool: pool, Quantity: 1})
		node.execute(protocol.Request{Operation: protocol.OperationGrant, ID: pool, Pool: pool, Quantity: 1})
		node.execute(protocol.Request{Operation: protocol.OperationDeletePool, Pool: pool, Query: &protocol.Query{Force: true}})
		node.advanceTime(retention * 4 / 10)
	}
	endPosition := expectEvents(0, "created first", "granted first", "deleted first", "created second", "granted second", "deleted second")
	recordCount, wallMillis := node.engine.GetStatus().Storage.RecordCount, node.now.WallMillis
	closeNode()

	node, closeNode = openSingleNode(t, path)
	defer closeNode()
	node.engine.config.Cluster.EventRetention, node.now.WallMillis = retention, wallMillis
	node.advanceTime(retention * 4 / 10)
	expectEvents(0, "purged first", "created second", "granted second", "deleted second")
	expectEvents(endPosition)
	if status := node.engine.GetStatus(); status.Counters.Compactions != 1 || status.Storage.RecordCount >= recordCount {
		t.Errorf("compactions=%d recordCount=%d, expected one compaction and under %d records", status.Counters.Compactions, status.Storage.RecordCount, recordCount)
	}
	node.advanceTime(retention * 4 / 10)
	expectEvents(0, "purged first", "purged second")
}

// A reader that has passed the deletion in time gets no purged event, so no event of the pool may follow it.
func TestCartHasNoEventInAPoolAfterItsDeletion(t *testing.T) {
	const retention = time.Minute
	node, closeNode := openSingleNode(t, t.TempDir())
	defer closeNode()
	node.engine.config.Cluster.EventRetention = retention
	items := []protocol.Item{{Pool: "deleted", Quantity: 1}, {Pool: "kept", Quantity: 1}}
	for _, item := range items {
		node.execute(protocol.Request{Operation: protocol.OperationCreatePool, Pool: item.Pool, Quantity: 3})
	}
	for _, id := range []string{"released", "cancelled", "expired"} {
		node.execute(protocol.Request{Operation: protocol.OperationGrant, ID: id, Pool: "deleted", TTLMillis: 5000, Cart: &protocol.Cart{Items: items}})
	}
	node.execute(protocol.Request{Operation: protocol.OperationDeletePool, Pool: "deleted", Query: &protocol.Query{Force: true}})
	node.advanceTime(time.Second)
	_, position := node.readEvents(0)
	node.execute(protocol.Request{Operation: protocol.OperationRelease, ID: "released"})
	node.execute(protocol.Request{Operation: protocol.OperationCancel, ID: "cancelled"})
	for _, delay := range []time.Duration{retention / 2, retention} {
		node.advanceTime(delay)
		expected := []string{"released kept", "cancelled kept", "expired kept"}
		if actual, _ := node.readEvents(position); !slices.Equal(actual, expected) {
			t.Errorf("delay=%v: events=%q, expected %q", delay, actual, expected)
		}
	}
}

func TestRestartJustAfterADeletionKeepsItsRetention(t *testing.T) {
	const retention = time.Minute
	path := t.TempDir()
	node, closeNode := openSingleNode(t, path)
	node.engine.config.Cluster.EventRetention = retention
	node.execute(protocol.Request{Operation: protocol.OperationCreatePool, Pool: "show", Quantity: 1})
	node.advanceTime(retention * 3 / 4)
	node.execute(protocol.Request{Operation: protocol.OperationDeletePool, Pool: "show", Query: &protocol.Query{Force: true}})
	closeNode()

	node, closeNode = openSingleNode(t, path)
	defer closeNode()
	node.engine.config.Cluster.EventRetention = retention
	for _, expected := range [][]string{{"created show", "deleted show"}, {"purged show"}} {
		node.advanceTime(retention * 3 / 4)
		if actual, _ := node.readEvents(0); !slices.Equal(actual, expected) {
			t.Errorf("events=%q, expected %q", actual, expected)
		}
	}
}
