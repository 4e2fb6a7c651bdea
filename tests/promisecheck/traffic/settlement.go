package traffic

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// SettlementScope selects the lines of the file for "escrowd cluster settle --orders".
type SettlementScope struct {
	// KnownUntil omits what was last acknowledged before it.
	KnownUntil record.Time
	// HasLostEverySite adds the state of each pool's sale, and the remotely durable writes.
	HasLostEverySite bool
	// ResoldPools adds the unanswered writes from before LostAt that put units of these pools on sale.
	ResoldPools []string
	LostAt      record.Time
}

// write is the first final response to a request, or else its first attempt.
type write struct {
	record.Call
	body record.Body
}

// EncodeSettlementFile returns the file that docs/runbook.md asks for, from the calls of a Workload with HasRemoteWrites.
func EncodeSettlementFile(calls []record.Call, scope SettlementScope) []byte {
	var file bytes.Buffer
	addLine := func(line any) { _ = json.NewEncoder(&file).Encode(line) } // No line has a type that it rejects.
	orderWrites, poolWrites := map[string][]write{}, map[string][]write{}
	for _, current := range listWrites(calls) {
		switch {
		case current.GrantID != "":
			orderWrites[current.GrantID] = append(orderWrites[current.GrantID], current)
		case current.Operation == record.Adjust:
			if current.End >= scope.KnownUntil && (current.IsSuccess() || current.body.Code == "sold_out") || scope.mayBeResold(current) {
				addLine(adjustmentLine{current.ID, current.Pool, current.Quantity, current.body.Code})
			}
		case current.IsSuccess():
			poolWrites[current.Pool] = append(poolWrites[current.Pool], current)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(orderWrites)) {
		if line, isNeeded := makeOrderLine(orderWrites[id], scope); isNeeded {
			addLine(line)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(poolWrites)) {
		if writes := poolWrites[name]; scope.HasLostEverySite || writes[len(writes)-1].End >= scope.KnownUntil {
			addLine(makePoolLine(writes, scope))
		}
	}
	return file.Bytes()
}

// listWrites is ordered by End.
func listWrites(calls []record.Call) []write {
	selected := map[record.Request]write{}
	for _, call := range slices.SortedFunc(slices.Values(calls), func(left, right record.Call) int { return cmp.Compare(left.End, right.End) }) {
		known, isKnown := selected[call.Request]
		current := write{call, getBody(call.Response)}
		if !call.IsDecided() {
			current.body = record.Body{}
		}
		if !call.Operation.IsRead() && (!isKnown || !known.isFinal() && current.isFinal()) {
			selected[call.Request] = current
		}
	}
	return slices.SortedFunc(maps.Values(selected), func(left, right write) int { return cmp.Compare(left.End, right.End) })
}

func (current write) isFinal() bool { return current.IsDecided() && current.body.Code != "pool_closed" }

// mayBeResold reports whether an unanswered raise or amendment can have caused the deficit of one of ResoldPools. It takes
// every release and cancel, since their requests need not name a pool, and listing them takes no units.
func (scope SettlementScope) mayBeResold(current write) bool {
	if len(scope.ResoldPools) == 0 || current.IsDecided() || current.Start > scope.LostAt {
		return false
	}
	_, removals := current.SplitChanges()
	return current.Operation == record.Release || current.Operation == record.Cancel || current.Operation == record.CancelIfHeld ||
		current.Operation == record.Adjust && current.Quantity > 0 && slices.Contains(scope.ResoldPools, current.Pool) ||
		slices.ContainsFunc(removals, func(item record.Item) bool { return slices.Contains(scope.ResoldPools, item.Pool) })
}

type adjustmentLine struct {
	ID      string `json:"id"`
	Pool    string `json:"pool"`
	Delta   int64  `json:"delta"`
	Outcome string `json:"outcome,omitempty"`
}

type poolLine struct {
	Name         string          `json:"name"`
	Limit        *int64          `json:"limit,omitempty"`
	Parent       string          `json:"parent,omitempty"`
	OpensAt      time.Time       `json:"opens_at,omitzero"`
	IsDeleted    bool            `json:"deleted,omitempty"`
	IsOpen       *bool           `json:"open,omitempty"`
	Windows      []record.Window `json:"windows,omitempty"`
	OperationIDs []string        `json:"operation_ids,omitempty"`
}

// makePoolLine takes the successes that name a pool.
func makePoolLine(writes []write, scope SettlementScope) poolLine {
	line := poolLine{Name: writes[0].Pool}
	for _, current := range writes {
		_, _, request := encodeRequest(current.Request)
		switch current.Operation {
		case record.CreatePool:
			if line.Limit, line.Parent, line.OpensAt = &current.Quantity, current.Parent, request.OpensAt; current.OpensAt == 0 {
				line.IsOpen = new(true)
			} else {
				line.Windows = []record.Window{{OpensAt: request.OpensAt}}
			}
		case record.DeletePool:
			line.IsDeleted = true
		case record.Schedule:
			line.IsOpen, line.Windows, line.OperationIDs = nil, request.Windows, append(line.OperationIDs, current.ID)
		default:
			line.IsOpen, line.Windows, line.OperationIDs = new(current.Operation == record.OpenPool), nil, append(line.OperationIDs, current.ID)
		}
	}
	if !scope.HasLostEverySite {
		line.IsOpen, line.Windows, line.OperationIDs = nil, nil, nil
	}
	return line
}
