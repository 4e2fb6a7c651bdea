package traffic

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// orderLine is the row that a shop keeps for an order: its last acknowledged state.
type orderLine struct {
	ID      string `json:"id"`
	Outcome string `json:"outcome"`
	State   string `json:"state,omitempty"`
	// The line has either its one item's members, or Items.
	*lineItem
	Items        []lineItem    `json:"items,omitempty"`
	ExpiresAt    time.Time     `json:"expires_at,omitzero"`
	Version      uint64        `json:"version,omitempty"`
	Request      *requestBody  `json:"request,omitempty"`
	OperationIDs []operationID `json:"operation_ids,omitempty"`
	Chosen       *record.Item  `json:"chosen,omitempty"`
	RefusedPool  string        `json:"refused_pool,omitempty"`
	IsForced     bool          `json:"replace,omitempty"`

	hasItemList bool
}

type lineItem struct {
	Pool      string `json:"pool"`
	Quantity  int64  `json:"quantity"`
	Remaining int64  `json:"remaining"`
}

type operationID struct {
	Operation record.Operation `json:"op"`
	ID        string           `json:"id,omitempty"`
	Pool      string           `json:"pool,omitempty"`
}

// makeOrderLine takes the writes of one id. An order needs no line if its last change was remotely durable, so the
// read-back finds that only if another site had it.
func makeOrderLine(writes []write, scope SettlementScope) (line orderLine, isNeeded bool) {
	line.ID = writes[0].GrantID
	for _, current := range slices.SortedStableFunc(slices.Values(writes), func(left, right write) int { return cmp.Compare(left.GrantVersion, right.GrantVersion) }) {
		previousVersion, previousIDCount := line.Version, len(line.OperationIDs)
		line.applyResponse(current)
		if line.Version != previousVersion || len(line.OperationIDs) != previousIDCount {
			isNeeded = current.End >= scope.KnownUntil && (current.Durability == "" || scope.HasLostEverySite) || isNeeded && line.Version == previousVersion
		}
	}
	if closing := slices.IndexFunc(writes, func(current write) bool { return current.body.Code == "grant_not_found" }); line.Outcome == "" && closing >= 0 {
		line.Outcome, isNeeded = "cancelled", writes[closing].End >= scope.KnownUntil
	}
	if index := slices.IndexFunc(writes, scope.mayBeResold); index >= 0 && line.applyUnansweredWrite(writes[index].Request) {
		isNeeded = true
	}
	if line.Request == nil && line.Outcome != "cancelled" { // Another write has shown the outcome of the unanswered grant.
		if index := slices.IndexFunc(writes, func(current write) bool { return current.Operation == record.Grant && !current.isFinal() }); index >= 0 {
			_, _, line.Request = encodeRequest(writes[index].Request)
		}
	}
	if !line.hasItemList && len(line.Items) == 1 {
		line.lineItem, line.Items = &line.Items[0], nil
	}
	return line, isNeeded
}

// applyResponse takes the responses in the order of their versions.
func (line *orderLine) applyResponse(current write) {
	body, isNewer := current.body, current.GrantVersion > line.Version
	switch {
	case current.Operation == record.Grant && (current.IsSuccess() || body.Code == "sold_out"):
		_, _, line.Request = encodeRequest(current.Request)
		line.applyDecision(current)
	case current.Operation == record.Grant && body.Code == "cancelled" && line.Outcome == "":
		line.Outcome, line.Version = "cancelled", current.GrantVersion
	case !current.IsSuccess() || !isNewer:
	case current.Operation == record.Release && body.Released > 0:
		line.releaseUnits(current.Pool, current.Quantity)
		line.Version = current.GrantVersion
	case current.Operation == record.Release && line.Outcome == "granted": // Only an expiry precedes it without a response.
		line.releaseUnits("", 0)
		line.State, line.Version = "expired", current.GrantVersion
	case current.Operation != record.Release:
		line.Outcome, line.State, line.Version = body.Outcome, body.State, current.GrantVersion
		line.setUnits(body)
	}
	if current.IsSuccess() && line.Outcome == "granted" {
		line.addOperationID(current.Request)
	}
}

// applyDecision replaces a state of the same version, which a cancel has after the deletion of the order's pools.
func (line *orderLine) applyDecision(grant write) {
	line.Outcome, line.State, line.Version = cmp.Or(grant.body.Code, grant.body.Outcome), "", grant.GrantVersion
	if !grant.IsSuccess() {
		line.RefusedPool = grant.body.Pool
		return
	}
	if line.State = "confirmed"; grant.TTLMillis > 0 {
		line.State = "held"
	}
	line.setUnits(grant.body)
	for index, item := range line.Items {
		line.Items[index].Remaining = item.Quantity
	}
	if len(grant.ListOptions()) > 0 || grant.MinQuantity > 0 {
		line.Chosen = &record.Item{Pool: grant.body.Pool, Quantity: grant.body.Quantity}
	}
}

func (line *orderLine) setUnits(body record.Body) {
	line.Items, line.hasItemList, line.ExpiresAt = nil, !body.Items.IsEmpty(), cmp.Or(body.ExpiresAt, line.ExpiresAt)
	if body.Outcome == "granted" {
		for _, item := range cmp.Or(body.Items, record.Items{{Pool: body.Pool, Quantity: body.Quantity, Remaining: body.Remaining}}).ListItems() {
			line.Items = append(line.Items, lineItem(item))
		}
	}
}

func (line *orderLine) addOperationID(request record.Request) {
	switch {
	case request.ID != "":
		line.OperationIDs = append(line.OperationIDs, operationID{Operation: request.Operation, ID: request.ID})
	case request.Operation == record.Release && request.Pool != "":
		line.OperationIDs = append(line.OperationIDs, operationID{Operation: request.Operation, Pool: request.Pool})
	}
}

// releaseUnits affects every item if pool is "", and all remaining units if quantity is 0.
func (line *orderLine) releaseUnits(pool string, quantity int64) {
	for index, item := range line.Items {
		if cmp.Or(pool, item.Pool) == item.Pool {
			line.Items[index].Remaining -= cmp.Or(quantity, item.Remaining)
		}
	}
	line.endIfEmpty()
}

func (line *orderLine) endIfEmpty() {
	if !slices.ContainsFunc(line.Items, func(item lineItem) bool { return item.Remaining != 0 }) {
		line.State = "released"
	}
}

// applyUnansweredWrite lists a release, cancel or amendment as the next version, unless the state refuses it or the hold is overdue.
func (line *orderLine) applyUnansweredWrite(request record.Request) (isApplied bool) {
	isHeld := line.State == "held" && time.Until(line.ExpiresAt) > 0
	if !isHeld && (line.State != "confirmed" || request.Operation == record.CancelIfHeld) || cmp.Or(request.IfState, line.State) != line.State {
		return false
	}
	next := *line
	if next.Items = slices.Clone(line.Items); request.Operation != record.Amend {
		next.releaseUnits(request.Pool, request.Quantity)
	}
	for _, change := range request.Changes.ListItems() {
		index := slices.IndexFunc(next.Items, func(item lineItem) bool { return item.Pool == change.Pool })
		if next.hasItemList = true; index < 0 {
			index, next.Items = len(next.Items), append(next.Items, lineItem{Pool: change.Pool})
		}
		next.Items[index].Quantity += max(change.Quantity, 0)
		next.Items[index].Remaining += change.Quantity
	}
	if slices.Equal(next.Items, line.Items) || slices.ContainsFunc(next.Items, func(item lineItem) bool { return item.Remaining < 0 }) {
		return false
	}
	next.endIfEmpty()
	next.Version, next.IsForced = line.Version+1, true
	next.addOperationID(request)
	*line = next
	return true
}
