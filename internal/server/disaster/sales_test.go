package disaster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// saleHistory is a model of one pool. It has the true order of the calls, what the shards keep of them, and the application's file.
type saleHistory struct {
	random *rand.Rand
	// executed has each call once, in the true order. saved has those that the shards know.
	executed []protocol.Request
	saved    []protocol.SaleCall
	lines    []RecordedCall
	// firstLines and successLines are by id, and also count the attempts that the file omits.
	firstLines, successLines map[string]int
	attemptCount             int
	nowMillis                int64
	evidence                 saleEvidence
	listsEveryAttempt        bool
}

// sendCall makes one attempt, which executes unless the shards have its id or isDropped.
func (history *saleHistory) sendCall(request protocol.Request, isDropped, isAnswered bool) {
	id, call := request.Query.SaleCallID, protocol.MakeSaleCall(&request)
	history.nowMillis, history.attemptCount = history.nowMillis+1000, history.attemptCount+1
	call.IDHash, call.TimeMillis = ledger.HashSaleCallID(id), history.nowMillis
	if !isDropped && !slices.ContainsFunc(history.saved, func(saved protocol.SaleCall) bool { return saved.IDHash == call.IDHash }) {
		history.saved = append(history.saved, call)
		if history.successLines[id] == 0 { // The repeat of a lost, unanswered call is decided anew.
			history.executed = append(slices.DeleteFunc(history.executed, func(other protocol.Request) bool { return other.Query == request.Query }), request)
		}
	}
	line := RecordedCall{ImportedCall: protocol.ImportedCall{Request: request}, LineNumber: len(history.lines) + 1}
	if history.firstLines[id] == 0 {
		history.firstLines[id] = history.attemptCount
	}
	if isDropped || !isAnswered {
		line.Response = &protocol.Response{Code: protocol.CodeTimeout}
	} else if history.successLines[id] == 0 {
		history.successLines[id] = history.attemptCount
	}
	if line.Response == nil || history.listsEveryAttempt {
		history.lines = append(history.lines, line)
	}
}

func (history *saleHistory) sendRandomCalls(requests []protocol.Request, isFrozen bool) {
	for range history.random.IntN(5) {
		request := requests[history.random.IntN(len(requests))]
		isDropped := history.random.IntN(6) == 0 || isFrozen && request.Operation != protocol.OperationClosePool
		history.sendCall(request, isDropped, history.random.IntN(3) > 0)
	}
}

// loseRandomCalls loses the calls from now on. An unanswered one that is lost counts as never executed.
func (history *saleHistory) loseRandomCalls(requests []protocol.Request, isFrozen bool) {
	savedCount := len(history.saved)
	history.sendRandomCalls(requests, isFrozen)
	history.saved = history.saved[:savedCount]
	history.executed = slices.DeleteFunc(history.executed, func(request protocol.Request) bool {
		return history.successLines[request.Query.SaleCallID] == 0 && !slices.ContainsFunc(history.saved, func(saved protocol.SaleCall) bool {
			return saved.IDHash == ledger.HashSaleCallID(request.Query.SaleCallID)
		})
	})
}

// generateSaleHistory loses every shard again before the settlement if hasFurtherLoss is set.
func generateSaleHistory(seed uint64, hasFurtherLoss bool) *saleHistory {
	random := rand.New(rand.NewPCG(seed, 0))
	history := &saleHistory{random: random, firstLines: map[string]int{}, successLines: map[string]int{}, nowMillis: 1e12, listsEveryAttempt: seed%4 > 0}
	makeRequests := func(prefix string) (requests []protocol.Request) {
		for index := range 4 {
			operation := []protocol.Operation{protocol.OperationOpenPool, protocol.OperationClosePool, protocol.OperationSchedulePool}[random.IntN(3)]
			requests = append(requests, protocol.Request{Operation: operation, Pool: "show", Query: &protocol.Query{SaleCallID: fmt.Sprint(prefix, index)}})
		}
		return requests
	}
	if history.evidence.isFirstTotalLoss = random.IntN(2) == 0; !history.evidence.isFirstTotalLoss {
		history.loseRandomCalls(makeRequests("omitted-"), false) // An earlier settlement has omitted these.
	}
	requests := makeRequests("call-")
	history.sendRandomCalls(requests, false)
	knownUntilMillis := history.nowMillis
	if history.loseRandomCalls(requests, false); hasFurtherLoss {
		history.evidence = saleEvidence{knownUntilMillis: knownUntilMillis}
		requests = append(requests, makeRequests("frozen-")[:2]...)
		history.sendRandomCalls(requests, true)
		history.loseRandomCalls(requests, true)
	}
	history.evidence.startedAtMillis = history.nowMillis + 1
	history.sendRandomCalls(requests, true)
	return history
}

// findCallInForce merges sales as a shard does.
func findCallInForce(sales []protocol.Sale) (inForce *protocol.SaleCall) {
	lowest := map[[16]byte]protocol.SaleCall{}
	for _, sale := range sales {
		for _, call := range sale.Calls {
			if other, found := lowest[call.IDHash]; !found || call.TimeMillis < other.TimeMillis {
				lowest[call.IDHash] = call
			}
		}
	}
	for _, call := range lowest {
		inForce = protocol.SelectLaterCall(inForce, &call)
	}
	return inForce
}

func TestRandomSaleHistoriesEndInTheirTrueStateOrSellLess(t *testing.T) {
	checkRandomSaleHistories(t, false)
}

func TestRandomSaleHistoriesWithAFurtherLossEndInTheirTrueStateOrSellLess(t *testing.T) {
	checkRandomSaleHistories(t, true)
}

func checkRandomSaleHistories(t *testing.T, hasFurtherLoss bool) {
	rankRestriction := func(call *protocol.SaleCall) int {
		return slices.Index([]bool{call.IsOpen, call.IsSchedule, call.IsClose()}, true)
	}
	outcomeCounts := map[string]int{}
	for seed := range uint64(30_000) {
		history := generateSaleHistory(seed, hasFurtherLoss)
		if len(history.executed) == 0 {
			continue
		}
		pool, listed := &poolSum{Settlement: protocol.Settlement{Sales: []protocol.Sale{{Calls: history.saved}}}}, groupSaleCalls(history.lines)["show"]
		if err := pool.addLostSaleCalls(listed, history.evidence); err != nil {
			if outcomeCounts["refused"]++; history.evidence.isFirstTotalLoss && history.listsEveryAttempt {
				t.Fatalf("seed=%d: a complete file of the first loss is refused: %v", seed, err)
			}
			continue
		}
		last, actual := history.executed[len(history.executed)-1], findCallInForce(pool.Sales)
		expected := protocol.MakeSaleCall(&last)
		isConcurrent := slices.ContainsFunc(history.executed, func(other protocol.Request) bool {
			successLine := history.successLines[other.Query.SaleCallID]
			return ledger.HashSaleCallID(other.Query.SaleCallID) == actual.IDHash && (successLine == 0 || successLine > history.firstLines[last.Query.SaleCallID])
		})
		switch {
		case actual.HasSameParameters(expected):
			outcomeCounts["exact"]++
		case isConcurrent && (rankRestriction(actual) > rankRestriction(&expected) || !history.listsEveryAttempt):
			outcomeCounts["concurrent"]++
		case !history.listsEveryAttempt && history.successLines[last.Query.SaleCallID] == 0 && !history.evidence.isFirstTotalLoss:
			outcomeCounts["unlisted"]++ // The file has an omitted call, and lacks the unanswered one that followed it.
		default:
			t.Fatalf("seed=%d: call=%+v is in force, expected id=%q", seed, *actual, last.Query.SaleCallID)
		}
		if err := pool.addLostSaleCalls(groupSaleCalls(history.lines)["show"], history.evidence); err != nil || findCallInForce(pool.Sales).IDHash != actual.IDHash {
			t.Fatalf("seed=%d: the repeat of the settlement has err=%v, or another call in force", seed, err)
		}
	}
	if t.Log(outcomeCounts); outcomeCounts["refused"] == 0 || outcomeCounts["concurrent"] == 0 || outcomeCounts["exact"] < 20_000 {
		t.Errorf("outcomeCounts=%v, expected each outcome, and mostly the exact one", outcomeCounts)
	}
}
