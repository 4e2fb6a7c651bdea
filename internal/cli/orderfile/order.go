package orderfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/escrowd/escrowd/internal/base/callframe"
	"github.com/escrowd/escrowd/internal/base/pathname"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/orderstate"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/server/httpapi"
)

type itemMembers struct {
	Pool      string `json:"pool"`
	Quantity  int64  `json:"quantity"`
	Remaining *int64 `json:"remaining"`
}

type grantLine struct {
	// These are the members of an export line.
	itemMembers
	ID        string        `json:"id"`
	Outcome   string        `json:"outcome"`
	State     string        `json:"state"`
	Items     []itemMembers `json:"items"`
	ExpiresAt time.Time     `json:"expires_at"`
	Reference string        `json:"reference"`
	Channel   string        `json:"channel"`
	Version   uint64        `json:"version"`

	Request      jsontext.Value   `json:"request"`
	OperationIDs []jsontext.Value `json:"operation_ids"`
	Replace      bool             `json:"replace"`
	RefusedPool  string           `json:"refused_pool"`
	Chosen       *itemMembers     `json:"chosen"`

	// The Go client and the commands add these to a response.
	Replayed   bool   `json:"replayed"`
	GrantState string `json:"grant_state"`
}

func parseGrantLine(text []byte) (parsed disaster.OrderLine, err error) {
	var line grantLine
	if err = decodeStrictly(text, &line); err != nil {
		return parsed, err
	}
	parsed.IsForced = line.Replace
	if err = cmp.Or(pathname.Validate("id", line.ID), line.convertNames(&parsed.State)); err != nil {
		return parsed, err
	}
	if parsed.Request, err = line.convertRequest(parsed.State.Outcome); err != nil {
		return parsed, err
	}
	if parsed.State.Outcome == protocol.OutcomeGranted {
		err = line.convertUnits(&parsed.Request, &parsed.State)
	} else {
		err = line.convertRefusal(&parsed.Request, &parsed.State)
	}
	for index := 0; err == nil && index < len(line.OperationIDs); index++ {
		var id protocol.OperationID
		if id, err = parseOperationID(line.OperationIDs[index]); err != nil {
			err = fmt.Errorf("operation_ids[%d]: %w", index, err)
		}
		parsed.OperationIDs = append(parsed.OperationIDs, id)
	}
	return parsed, cmp.Or(err, parsed.State.Validate(&parsed.Request))
}

func (line *grantLine) convertNames(state *protocol.OrderState) error {
	outcome, stateIndex := slices.Index(callframe.OutcomeNames[:], line.Outcome), slices.Index(callframe.StateNames[:], cmp.Or(line.State, "none"))
	if outcome <= 0 {
		return fmt.Errorf("outcome=%.80q must be granted, sold_out or cancelled", line.Outcome)
	}
	state.Outcome, state.State, state.Version = protocol.Outcome(outcome), protocol.State(stateIndex), line.Version
	if stateIndex < 0 || state.Outcome == protocol.OutcomeGranted && state.State == protocol.StateNone {
		return fmt.Errorf("state=%.80q must be held, confirmed, released or expired", line.State)
	}
	return nil
}

func (line *grantLine) convertRequest(outcome protocol.Outcome) (request protocol.Request, err error) {
	request = protocol.Request{Operation: protocol.OperationGrant, ID: line.ID}
	switch {
	case outcome == protocol.OutcomeCancelled: // The id was closed before any request.
		return request, nil
	case isPresent(line.Request):
		if request, err = httpapi.ParseSavedGrant(line.Request, line.ID); err != nil {
			return request, fmt.Errorf("request: %w", err)
		}
	case disaster.IsOperatorID(line.ID) && line.Pool != "": // No call has asked for it.
		request.Pool, request.Quantity = line.Pool, line.Quantity
		if len(line.Items) == 1 {
			request.Pool, request.Quantity = line.Items[0].Pool, line.Items[0].Quantity
		}
		request.Reference = line.Reference
	default:
		return request, errors.New("member request is required: the body of the grant request")
	}
	if line.Reference != "" && line.Reference != request.Reference || request.Channel != "" && cmp.Or(line.Channel, request.Channel) != request.Channel {
		return request, fmt.Errorf("reference=%.80q or channel=%.80q differs from that of the request", line.Reference, line.Channel)
	}
	if request.Channel = cmp.Or(request.Channel, line.Channel); len(request.Channel) > protocol.MaxChannelLength {
		return request, fmt.Errorf("channel=%.80q has more than %d bytes", request.Channel, protocol.MaxChannelLength)
	}
	return request, cmp.Or(validateOptionalName("channel", request.Channel), validateOptionalName("reference", request.Reference))
}

func validateOptionalName(member, name string) error {
	if name == "" {
		return nil
	}
	return pathname.Validate(member, name)
}

func (line *grantLine) convertRefusal(request *protocol.Request, state *protocol.OrderState) error {
	state.Version, state.RefusedPool = min(state.Version, orderstate.FirstVersion), line.RefusedPool
	if request.Cart != nil && !request.IsChoice() && len(request.Cart.Items) == 1 {
		state.RefusedPool = cmp.Or(state.RefusedPool, request.Cart.Items[0].Pool)
	}
	return validateOptionalName("refused_pool", state.RefusedPool)
}

func (line *grantLine) convertUnits(request *protocol.Request, state *protocol.OrderState) (err error) {
	items := line.Items
	if len(items) == 0 {
		items = []itemMembers{line.itemMembers}
	}
	for _, item := range items {
		if err := pathname.Validate("pool", item.Pool); err != nil {
			return err
		}
		if item.Remaining == nil {
			return fmt.Errorf("member remaining is required for pool=%q", item.Pool)
		}
		state.Items = append(state.Items, protocol.Item{Pool: item.Pool, Quantity: item.Quantity, Remaining: *item.Remaining})
	}
	slices.SortFunc(state.Items, func(left, right protocol.Item) int { return strings.Compare(left.Pool, right.Pool) })
	requested := request.ListItems()
	if request.IsChoice() {
		state.Chosen = line.findChosenItem(request.Cart, state)
		requested = []protocol.Item{state.Chosen}
	}
	if len(line.Items) > 0 {
		hasOtherUnits := !slices.EqualFunc(state.Items, requested, func(left, right protocol.Item) bool {
			return left.Pool == right.Pool && left.Quantity == right.Quantity
		})
		// The export of an ancestor shows items for a grant of one pool too.
		isOfAncestor := line.Pool != "" && state.FindItem(line.Pool).Quantity == 0
		state.IsAmended = hasOtherUnits || (request.Cart == nil || request.IsChoice()) && !isOfAncestor
	}
	if state.ExpiresAtMillis, err = convertTime("expires_at", line.ExpiresAt); request.TTLMillis == 0 {
		state.ExpiresAtMillis = 0
	}
	return err
}

// findChosenItem defaults to the most preferred option that the order has. Only an amendment can have added another.
func (line *grantLine) findChosenItem(choice *protocol.Cart, state *protocol.OrderState) protocol.Item {
	if line.Chosen != nil {
		return protocol.Item{Pool: line.Chosen.Pool, Quantity: line.Chosen.Quantity}
	}
	for _, option := range choice.Items {
		if quantity := state.FindItem(option.Pool).Quantity; quantity >= choice.MinQuantity {
			return protocol.Item{Pool: option.Pool, Quantity: min(quantity, option.Quantity)}
		}
	}
	return protocol.Item{}
}

var operationsByName = map[string]protocol.Operation{"release": protocol.OperationRelease, "extend": protocol.OperationExtend, "amend": protocol.OperationAmend}

func parseOperationID(value jsontext.Value) (id protocol.OperationID, err error) {
	if value.Kind() == '"' {
		err = decodeStrictly(value, &id.ID)
		return id, cmp.Or(err, pathname.Validate("id", id.ID))
	}
	var typed struct {
		Op   string `json:"op"`
		ID   string `json:"id"`
		Pool string `json:"pool"`
	}
	err = decodeStrictly(value, &typed)
	switch id = (protocol.OperationID{Operation: operationsByName[typed.Op], ID: typed.ID}); {
	case err != nil || id.Operation == 0:
		return id, errors.New(`expected a string, or an object with the "op" release, extend or amend and an "id"`)
	case id.Operation == protocol.OperationRelease && typed.ID == "":
		id.Pool = typed.Pool
		return id, pathname.Validate("pool", id.Pool)
	default:
		return id, pathname.Validate("id", id.ID)
	}
}

func parseAdjustmentLine(text []byte) (parsed disaster.OrderLine, err error) {
	var line struct {
		ID       string `json:"id"`
		Pool     string `json:"pool"`
		Delta    int64  `json:"delta"`
		Outcome  string `json:"outcome"`
		Replayed bool   `json:"replayed"`
	}
	if err = decodeStrictly(text, &line); err != nil {
		return parsed, err
	}
	parsed.Request = protocol.Request{Operation: protocol.OperationAdjust, ID: line.ID, Pool: line.Pool, Quantity: line.Delta}
	switch parsed.State.Outcome = protocol.OutcomeGranted; {
	case line.Delta == 0 || line.Delta < -protocol.MaxUnits || line.Delta > protocol.MaxUnits:
		return parsed, fmt.Errorf("delta=%d must be positive or negative, and at most %d units", line.Delta, int64(protocol.MaxUnits))
	case line.Outcome == callframe.OutcomeNames[protocol.OutcomeSoldOut] && line.Delta < 0:
		parsed.State.Outcome = protocol.OutcomeSoldOut
	case line.Outcome != "":
		return parsed, fmt.Errorf("outcome=%.80q must be absent, or sold_out for a refused decrease", line.Outcome)
	}
	return parsed, cmp.Or(pathname.Validate("id", line.ID), pathname.Validate("pool", line.Pool))
}
