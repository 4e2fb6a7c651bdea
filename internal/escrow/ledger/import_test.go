package ledger

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func requireImport(t *testing.T, ledger *Ledger, imported protocol.Import) protocol.ImportResult {
	t.Helper()
	result, err := ledger.ApplyImport(Placement{}, &imported, 0)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestImportCountsAHeaderlessMintOnce(t *testing.T) {
	for _, hasLimitRecord := range []bool{false, true} {
		store := newMemoryStore()
		store.PutRecord(GetIncreaseKey("more", 0), nil)
		ledger := loadLedger(t, store)
		if hasLimitRecord {
			pool := ledger.AddPool(poolName, 10)
			pool.AdjustLimit(15)
			pool.SaveLimitRecord()
		}
		for range 2 {
			requireImport(t, ledger, protocol.Import{Request: protocol.Request{Operation: protocol.OperationCreatePool, Pool: poolName, Quantity: 10}})
			requireImport(t, ledger, protocol.Import{Request: protocol.Request{Operation: protocol.OperationIncreaseLimit, ID: "more", Pool: poolName, Quantity: 5}})
		}
		if limit := ledger.GetPool(poolName).GetRow().Limit; limit != 15 {
			t.Errorf("limit=%d with hasLimitRecord=%t, expected 15", limit, hasLimitRecord)
		}
	}
}

var historyPools = []string{"a", "b", "c", "venue"}

func inheritLog(t *testing.T, log []recordlog.Record) (*Ledger, *appendingStore) {
	store := &appendingStore{memoryStore: newMemoryStore()}
	var page InheritedPage
	for _, record := range log {
		store.PutRecord(string(record.Key), record.Value)
		if err := page.AddRecord(record); err != nil {
			t.Fatal(err)
		}
	}
	successor := loadLedger(t, store)
	if err := successor.InheritPage(Placement{}, &page, 0); err != nil {
		t.Fatal(err)
	}
	return successor, store
}

// orderHistory makes random changes to five orders, and keeps a line for each version.
type orderHistory struct {
	*Ledger
	store    *appendingStore
	random   *rand.Rand
	requests map[string]protocol.Request
	lines    []protocol.Import
	// logLengths are those between two changes.
	logLengths []int
}

func newOrderHistory(t *testing.T, random *rand.Rand) *orderHistory {
	store := &appendingStore{memoryStore: newMemoryStore()}
	history := &orderHistory{Ledger: loadLedger(t, store), store: store, random: random, requests: map[string]protocol.Request{}}
	for _, name := range historyPools {
		pool := history.AddPool(name, 1000)
		pool.AdjustLimit(1000)
		if pool.SaveLimitRecord(); name < "c" {
			pool.MergeSale(&protocol.Sale{Ancestors: []string{"venue"}})
		}
	}
	history.logLengths = []int{len(store.log)}
	return history
}

func (history *orderHistory) grantOrder(id string) {
	random := history.random
	request, isKnown := history.requests[id]
	if !isKnown {
		request = protocol.Request{Operation: protocol.OperationGrant, ID: id, Pool: historyPools[random.IntN(4)], Quantity: 1 + random.Int64N(4), TTLMillis: 1000 * random.Int64N(2)}
		if kind := random.IntN(4); kind < 2 {
			request.Quantity, request.Cart = 0, &protocol.Cart{Items: []protocol.Item{{Pool: "a", Quantity: 3}, {Pool: "c", Quantity: 3}}, MinQuantity: int64(kind)}
		}
	}
	record := NewRecord(&request)
	if request.IsChoice() {
		record = NewChoiceRecord(&request, protocol.Item{Pool: request.Cart.Items[random.IntN(2)].Pool, Quantity: 1 + random.Int64N(3)})
	}
	record.ExpiresAtMillis, record.DeadlineMillis, history.requests[id] = request.TTLMillis, request.TTLMillis, request
	history.GrantCart(id, &record)
}

func (history *orderHistory) changeOrder(id string, record *Record) {
	random, changeID := history.random, fmt.Sprint(len(history.store.log))
	returnItems := func(request *protocol.Request) {
		history.returnEachItem(request, record, record.ListReturnedUnits(request), nil, func(_ Item, change func()) { change() })
	}
	pool, isHeld := historyPools[random.IntN(4)], record.State == protocol.StateHeld
	switch kind := random.IntN(9); {
	case kind == 0 && isHeld:
		history.Confirm(id, record)
	case kind == 1 && isHeld:
		expiryMillis := 1000 + random.Int64N(1000)
		history.Extend(id, changeID, record, expiryMillis, expiryMillis)
	case kind == 2 && isHeld:
		returnItems(&protocol.Request{Operation: protocol.OperationExpire, ID: id})
	case kind == 3:
		returnItems(&protocol.Request{Operation: protocol.OperationCancel, ID: id})
	case kind < 6:
		request := protocol.Request{Operation: protocol.OperationRelease, ID: id, ReleaseID: changeID, Pool: pool, Quantity: 1}
		if _, remaining, code := record.SelectReleasedItem(&request); code == protocol.CodeOK && remaining > 0 {
			returnItems(&request)
		}
	default:
		request := protocol.Request{Operation: protocol.OperationAmend, ID: id, ReleaseID: changeID, Cart: &protocol.Cart{Items: []protocol.Item{{Pool: pool, Quantity: 1}}}}
		if removed := historyPools[random.IntN(4)]; removed != pool {
			request.Cart.Items = append(request.Cart.Items, protocol.Item{Pool: removed, Quantity: -1})
			slices.SortFunc(request.Cart.Items, func(left, right protocol.Item) int { return strings.Compare(left.Pool, right.Pool) })
		}
		if record.FindExcessRemoval(&request) == "" {
			plan, _ := PlanAmendment(&request, record, history.GetAncestors)
			if history.Amend(&request, plan); plan.Record.getOrder().Return != nil {
				*record = plan.Record
				returnItems(&request)
			}
		}
	}
}

func (history *orderHistory) addChanges(count int) {
	for range count {
		id := fmt.Sprint("order-", history.random.IntN(5))
		if record, found, _ := history.GetRecord(id); !found {
			history.grantOrder(id)
		} else if record.Remaining > 0 {
			history.changeOrder(id, &record)
		}
		history.lines, history.logLengths = append(history.lines, history.makeLine(id)), append(history.logLengths, len(history.store.log))
	}
}

func (history *orderHistory) makeLine(id string) protocol.Import {
	record, _, _ := history.GetRecord(id)
	line := protocol.Import{Request: history.requests[id], State: record.GetOrderState()}
	line.State.Chosen = protocol.Item{Pool: record.GetFirstItem().Pool, Quantity: record.GetFirstItem().Quantity}
	return line
}

// requireSameOrders also requires that restored has quarantined exactly the units that history has free.
func (history *orderHistory) requireSameOrders(t *testing.T, restored *Ledger, comparesVersions bool) {
	t.Helper()
	for id, request := range history.requests {
		expectedRecord, _, _ := history.GetRecord(id)
		record, _, _ := restored.GetRecord(id)
		state, expected := record.GetOrderState(), expectedRecord.GetOrderState()
		if !comparesVersions {
			if state.Version, state.IsAmended = expected.Version, expected.IsAmended; state.State != protocol.StateHeld {
				state.ExpiresAtMillis = expected.ExpiresAtMillis
			}
		}
		if !reflect.DeepEqual(state, expected) || !record.MatchesRequest(&request) {
			t.Fatalf("id=%q has state=%+v, expected %+v", id, state, expected)
		}
	}
	for _, name := range historyPools {
		pool, expected := restored.GetPool(name), history.GetPool(name)
		if pool.row.Allocated != expected.row.Allocated || pool.row.Held != expected.row.Held || pool.free != 0 || pool.row.RetiredUnits != expected.free {
			t.Fatalf("pool=%q has row=%+v, expected %+v with free=%d", name, pool.row, expected.row, expected.free)
		}
	}
	if count, expected := restored.CountHolds(), history.CountHolds(); count != expected {
		t.Fatalf("holdCount=%d, expected %d", count, expected)
	}
}

func TestLinesInAnyOrderRestoreALogThatEndsAnywhere(t *testing.T) {
	for seed := range longtest.SelectSweep[uint64](1000, 20_000) {
		random := rand.New(rand.NewPCG(seed, 1))
		lost := newOrderHistory(t, random)
		lost.addChanges(30)
		log := lost.store.log[:lost.logLengths[random.IntN(len(lost.logLengths))]]
		for range 2 { // The second loss takes a part of the first settlement.
			successor, store := inheritLog(t, log)
			lines, logLengths := slices.Concat(lost.lines, lost.lines), []int{len(log)}
			random.Shuffle(len(lines), reflect.Swapper(lines))
			for _, line := range lines {
				if result := requireImport(t, successor, line); result.Conflict != "" {
					t.Fatalf("seed=%d: %s", seed, result.Conflict)
				}
				logLengths = append(logLengths, len(store.log))
			}
			lost.requireSameOrders(t, successor, true)
			next, _ := inheritLog(t, store.log)
			lost.requireSameOrders(t, next, true)
			log = store.log[:logLengths[random.IntN(len(logLengths))]]
		}
	}
}

func TestForcedLinesReplaceTheOtherHistoryOfARollback(t *testing.T) {
	for seed := range longtest.SelectSweep[uint64](1000, 20_000) {
		acknowledged, other := newOrderHistory(t, rand.New(rand.NewPCG(seed, 1))), newOrderHistory(t, rand.New(rand.NewPCG(seed, 1)))
		acknowledged.addChanges(10)
		other.addChanges(10)
		acknowledged.addChanges(20)
		other.random, other.requests = rand.New(rand.NewPCG(seed, 2)), acknowledged.requests
		other.addChanges(20)
		successor, store := inheritLog(t, other.store.log)
		for id := range acknowledged.requests {
			if _, found, _ := acknowledged.GetRecord(id); !found {
				acknowledged.grantOrder(id)
			}
			line := acknowledged.makeLine(id)
			if line.IsForced = true; line.State.State == protocol.StateHeld { // A later stage of the same hold would stay.
				record, _, _ := acknowledged.GetRecord(id)
				acknowledged.Confirm(id, &record)
				line.State = acknowledged.makeLine(id).State
			}
			if result := requireImport(t, successor, line); result.Conflict != "" || requireImport(t, successor, line).IsChanged {
				t.Fatalf("seed=%d id=%q has conflict=%q, or its repeat has changed it", seed, id, result.Conflict)
			}
		}
		acknowledged.requireSameOrders(t, successor, false)
		next, _ := inheritLog(t, store.log)
		acknowledged.requireSameOrders(t, next, false)
	}
}
