package ledger

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

// loggedStore also appends its records to a real log, as format 2 did unless hasHeaders is set.
type loggedStore struct {
	*memoryStore
	executor   disk.QueueExecutor
	log        *recordlog.Store
	hasHeaders bool
}

func newLoggedStore() *loggedStore {
	store := &loggedStore{memoryStore: newMemoryStore()}
	store.log, _ = recordlog.Open(disk.NewMemoryFS(), &store.executor, "records", recordlog.Options{})
	return store
}

func (store *loggedStore) GetRecord(key string) ([]byte, bool, error) { return store.log.Get(key) }

func (store *loggedStore) PutRecord(key string, value []byte) {
	if header, body, _ := splitRecord(value); !store.hasHeaders {
		var record Record
		if value = body; key >= " " && record.decode(&header, body) == nil {
			value, _ = record.MarshalMsg(nil)
		}
	}
	_ = store.log.Put([]byte(key), value)
}

func (store *loggedStore) readEvents(t rapid.TB, limit int) (events []protocol.Event) {
	var position uint64
	for ; GetEventOffset(position) < store.log.GetLength(); store.executor.Drain() {
		collector := NewEventCollector(store.rows, position, limit)
		store.log.Scan(GetEventOffset(position), 0, collector.AddRecord, func(endOffset int64, _ error) {
			collector.ReadVersions(RecordReader{store.log.ReadVersions, store.log.Scan}, func(versions map[string][]recordlog.Record, _ error) {
				page, err := collector.BuildPage(endOffset, versions)
				if err != nil || page.NextPosition <= position {
					t.Fatalf("position=%d: page=%+v, error=%v", position, page, err)
				}
				decoded, _ := page.DecodeEvents()
				if events, position = append(events, decoded...), page.NextPosition; len(decoded) > limit {
					t.Fatalf("eventCount=%d exceeds limit=%d", len(decoded), limit)
				}
			})
		})
	}
	for index := range events {
		events[index].Position, events[index].TimeMillis = 0, 0
	}
	return events
}

func TestEventsAreTheSameWhereverTheUpgradeHappens(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		store := newLoggedStore()
		ledger := loadLedger(t, store)
		pool := ledger.AddPool(poolName, 1000)
		pool.AdjustLimit(1000)
		var expected []protocol.Event
		mayLackState := map[int]bool{}
		upgradeStep := rapid.IntRange(0, 80).Draw(t, "upgradeStep")
		for step := range 80 {
			store.hasHeaders = step >= 80-upgradeStep
			id := fmt.Sprint(rapid.IntRange(0, 4).Draw(t, "id"))
			record, found, _ := ledger.GetRecord(id)
			event := protocol.Event{Pool: poolName, GrantID: id, Quantity: record.Remaining}
			event.PreviousState = record.State
			switch roll, isHeld := rapid.IntRange(0, 15).Draw(t, "roll"), record.State == protocol.StateHeld; {
			case !found:
				record, event.Type, event.Quantity = Record{Pool: poolName, Quantity: 15}, protocol.EventGranted, 15
				if roll%2 == 0 {
					record.TTLMillis, record.ExpiresAtMillis, event.Type = 1, 2, protocol.EventHeld
				}
				pool.Grant(id, &record)
			case record.Remaining == 0 && !record.HasCancelResult:
				record.HasCancelResult = true
				ledger.PutRecord(id, &record)
			case record.Remaining == 0:
				ledger.PutRelease(id, fmt.Sprint(step), &record, ReleaseRecord{})
			case roll == 5 && record.ConfirmedUnits == 0:
				if ledger.Confirm(id, &record); isHeld {
					event.Type = protocol.EventConfirmed
				}
			case roll == 6 && isHeld:
				event.Type = protocol.EventExpired
				pool.Release(id, &record, event.Quantity, event.Type, "")
			case roll == 7:
				event.Type, record.HasCancelResult, record.IsCancelled = protocol.EventCancelled, true, true
				pool.Release(id, &record, event.Quantity, event.Type, "")
			default:
				event.Type, event.Quantity, event.ChangeID = protocol.EventReleased, 1, fmt.Sprint(step)
				pool.Release(id, &record, 1, event.Type, event.ChangeID)
				ledger.PutRelease(id, event.ChangeID, &record, ReleaseRecord{Quantity: 1, Released: 1})
			}
			if event.Type == protocol.EventHeld || event.PreviousState == protocol.StateHeld && event.Type != protocol.EventConfirmed {
				event.ExpiresAtMillis = 2
			}
			if store.hasHeaders {
				event.Version = record.Version
			}
			if event.Type != protocol.EventNone {
				mayLackState[len(expected)] = event.Type == protocol.EventReleased && !store.hasHeaders && record.TTLMillis > 0
				expected = append(expected, event)
			}
		}
		actual := store.readEvents(t, rapid.IntRange(1, 100).Draw(t, "limit"))
		for index, event := range actual {
			if mayLackState[index] && event.PreviousState == protocol.StateNone {
				expected[index].PreviousState, expected[index].ExpiresAtMillis = protocol.StateNone, 0
			}
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("events=%+v, expected %+v", actual, expected)
		}
	})
}

func TestPageCanEndInsideACart(t *testing.T) {
	store := newLoggedStore()
	store.hasHeaders = true
	ledger, cart := loadLedger(t, store), Record{}
	var expected []protocol.Event
	for index := range int64(protocol.MaxCartItems) {
		name := fmt.Sprint(index)
		ledger.AddPool(name, 100).AdjustLimit(100)
		cart.Items = append(cart.Items, Item{Pool: name, Quantity: index + 1})
		expected = append(expected, protocol.Event{Type: protocol.EventGranted, GrantID: "id", Version: FirstVersion, Pool: name, Quantity: index + 1, PoolSuffixLength: len(name)})
	}
	ledger.GrantCart("id", &cart)
	for limit := 1; limit <= protocol.MaxCartItems; limit++ {
		if actual := store.readEvents(t, limit); !slices.Equal(actual, expected) {
			t.Fatalf("limit=%d: events=%+v, expected %+v", limit, actual, expected)
		}
	}
}

func TestOnlyTheLatestHeaderlessClaimCanBeARaise(t *testing.T) {
	store := newLoggedStore()
	ledger := loadLedger(t, store)
	for _, id := range []string{"rejected", "repeated"} {
		ledger.PutRecord(id, &Record{Pool: "absent", Quantity: 1, IsAdjustment: true, Outcome: protocol.OutcomeGranted})
		ledger.Unclaim(id, 0)
	}
	ledger.PutRecord("repeated", &Record{Pool: poolName, Quantity: 2, IsAdjustment: true, Outcome: protocol.OutcomeGranted})
	expected := []protocol.Event{{Type: protocol.EventAdjusted, Pool: poolName, Quantity: 2, ChangeID: "repeated", IsUnverified: true, Claim: 1}}
	if actual := store.readEvents(t, 10); !slices.Equal(actual, expected) {
		t.Fatalf("events=%+v, expected %+v", actual, expected)
	}
}

func TestFreedPoolHasNoEventsBeforeItIsCompacted(t *testing.T) {
	for _, hasHeaders := range []bool{false, true} {
		store := newLoggedStore()
		store.hasHeaders = hasHeaders
		ledger, record := loadLedger(t, store), Record{Pool: poolName, Quantity: 2}
		pool := ledger.AddPool(poolName, 2)
		pool.AdjustLimit(2)
		pool.Grant("id", &record)
		pool.Release("id", &record, 1, protocol.EventReleased, "")
		ledger.PutRelease("id", "", &record, ReleaseRecord{Released: 1})
		store.hasHeaders = true
		pool.SetDeleted(false)
		pool.Purge()
		ledger.Flush()
		ledger.PutRecord("id", &Record{Outcome: protocol.OutcomeCancelled})
		eventCount := len(store.readEvents(t, 10))
		ledger.FreeOldestPool()
		if events := store.readEvents(t, 10); eventCount != 2 || len(events) != 1 || events[0].Type != protocol.EventPurged {
			t.Fatalf("hasHeaders=%t: eventCount=%d during the retention, and events=%+v after it", hasHeaders, eventCount, events)
		}
	}
}

// Format 5 saved refusals and deletion fences without a header, between the records of grants.
func TestHeaderlessRefusalsHaveNoEventsAndOutliveTheirPool(t *testing.T) {
	store := newLoggedStore()
	ledger := loadLedger(t, store)
	pool := ledger.AddPool(poolName, 2)
	pool.AdjustLimit(2)
	pool.Grant("id", &Record{Pool: poolName, Quantity: 2})
	grant, _, _ := store.GetRecord("id")
	grant = slices.Clone(grant)
	refusals := map[string][]byte{
		"\x13id": {0xc2},
		"\x13id\x001\x00" + poolName + "\x00\x003\x000": {byte(protocol.CodeIDConflict)},
		"\x13\x00" + poolName + "\x00false":             {2},
	}
	for key, value := range refusals {
		store.PutRecord(key, value)
	}
	if events := store.readEvents(t, 10); len(events) != 1 || events[0].Type != protocol.EventGranted {
		t.Fatalf("events=%+v, expected only the grant", events)
	}
	isDeleted := func([]byte) bool { return true }
	if !isObsolete("id", &recordHeader{}, grant, isDeleted) {
		t.Fatal("the grant outlives its pool")
	}
	for key, value := range refusals {
		if header, body, err := splitRecord(value); err != nil || isObsolete(key, &header, body, isDeleted) {
			t.Errorf("key=%q is dropped with its pool, err=%v", key, err)
		}
	}
}
