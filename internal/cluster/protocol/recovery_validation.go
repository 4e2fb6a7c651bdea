package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/base/callframe"
)

// validate checks what a shard relies on, because the API has checked it for every other request.
func (request *RecoveryRequest) validate() (err error) {
	for index := range request.Imports {
		if err := request.Imports[index].validate(); err != nil {
			return fmt.Errorf("import of id=%q: %w", request.Imports[index].Request.ID, err)
		}
	}
	for _, settlement := range request.Settlements {
		err = cmp.Or(err, requirePoolNames(settlement.Pool), requireRange("CreatedLimit", settlement.CreatedLimit, 0, MaxUnits))
		for _, sale := range settlement.Sales {
			err = cmp.Or(err, validateLineage(append([]string{settlement.Pool}, sale.Ancestors...)))
		}
	}
	return err
}

func (imported *Import) validate() error {
	request, state := &imported.Request, imported.State
	err := requirePoolNames(imported.DeletedPools...)
	for _, lineage := range imported.Lineages {
		err = cmp.Or(err, validateLineage(lineage))
	}
	for _, item := range imported.ListedOperatorItems {
		err = cmp.Or(err, requireRange("the operator's Quantity", item.Quantity, 0, MaxUnits))
	}
	operation := request.Operation
	switch isDecision := operation == OperationGrant || operation == OperationAdjust; {
	case isDecision != (state != nil) || imported.IsCheck && !isDecision:
		return fmt.Errorf("operation=%d does not match hasState=%t", operation, state != nil)
	case operation != 0 && (request.ID == "") != (operation == OperationCreatePool) || request.ID != "" && request.ID[0] < ' ':
		return fmt.Errorf("operation=%d does not match the id", operation)
	case request.Cart != nil && operation != OperationGrant:
		return fmt.Errorf("operation=%d has a cart", operation)
	case operation == 0:
		return err
	case operation == OperationGrant:
		return cmp.Or(err, state.Validate(request))
	case operation == OperationAdjust: // A mint of formats 1 to 5 has no pool.
		return cmp.Or(err, requireRange("Quantity", request.Quantity, -MaxUnits, MaxUnits), requireRange("Outcome", int64(state.Outcome), 1, int64(OutcomeSoldOut)))
	case operation == OperationCreatePool || operation == OperationIncreaseLimit:
		return cmp.Or(err, requireRange("Quantity", request.Quantity, 0, MaxUnits), requirePoolNames(request.Pool))
	default:
		return fmt.Errorf("operation=%d cannot be imported", operation)
	}
}

// Validate checks that a grant request can have led to the state. Its errors use the terms of a settlement's file.
func (state *OrderState) Validate(request *Request) error {
	if state.Outcome < OutcomeGranted || state.Outcome > OutcomeCancelled || state.State > StateExpired || state.Version > MaxUnits {
		return fmt.Errorf("outcome=%d, state=%d or version=%d is out of range", state.Outcome, state.State, state.Version)
	}
	if err := validateGrantRequest(request); err != nil && (state.Outcome != OutcomeCancelled || request.Cart != nil) {
		return err
	}
	if isGranted := state.Outcome == OutcomeGranted; isGranted == (state.State == StateNone) || !isGranted && len(state.Items) > 0 {
		return fmt.Errorf("outcome=%s does not match state=%s", callframe.OutcomeNames[state.Outcome], callframe.StateNames[state.State])
	} else if !isGranted {
		return nil
	}
	switch hasUnits := slices.ContainsFunc(state.Items, func(item Item) bool { return item.Remaining > 0 }); {
	case hasUnits != (state.State == StateHeld || state.State == StateConfirmed):
		return fmt.Errorf("state=%s does not match the remaining units: only a held or a confirmed grant has any, and at least 1", callframe.StateNames[state.State])
	case request.TTLMillis == 0 && (state.State == StateHeld || state.State == StateExpired):
		return fmt.Errorf("state=%s needs a request with ttl_ms", callframe.StateNames[state.State])
	case state.ExpiresAtMillis < 0 || state.ExpiresAtMillis > MaxUnits || state.State == StateHeld && state.ExpiresAtMillis == 0:
		return fmt.Errorf("state=%s needs expires_at", callframe.StateNames[state.State])
	}
	return state.validateItems(request)
}

func (state *OrderState) validateItems(request *Request) error {
	err := requireRange("the number of items", int64(len(state.Items)), 1, MaxCartItems)
	for index, item := range state.Items {
		err = cmp.Or(err, requirePoolNames(item.Pool), requireRange("quantity", item.Quantity, 1, MaxUnits), requireRange("remaining", item.Remaining, 0, item.Quantity))
		if index > 0 && state.Items[index-1].Pool >= item.Pool {
			return fmt.Errorf("items lists pool=%q twice or out of order", item.Pool)
		}
	}
	requested := request.ListItems()
	if chosen := state.Chosen; request.IsChoice() {
		if !slices.ContainsFunc(requested, func(item Item) bool {
			return item.Pool == chosen.Pool && request.Cart.MinQuantity <= chosen.Quantity && chosen.Quantity <= item.Quantity
		}) {
			return errors.New("the order has no pool of the request's any_of with between min_quantity and quantity units")
		}
		requested = []Item{chosen}
	}
	for _, item := range requested {
		if quantity := state.FindItem(item.Pool).Quantity; quantity < item.Quantity || !state.IsAmended && (quantity > item.Quantity || len(state.Items) > len(requested)) {
			return cmp.Or(err, fmt.Errorf("the order has quantity=%d of pool=%q, but its request has %d; an amended order needs its items", quantity, item.Pool, item.Quantity))
		}
	}
	return err
}

func validateGrantRequest(request *Request) error {
	err, maxItemCount := requireRange("ttl_ms", request.TTLMillis, 0, MaxUnits), int64(MaxCartItems)
	var names []string
	for _, item := range request.ListItems() {
		names, err = append(names, item.Pool), cmp.Or(err, requireRange("quantity", item.Quantity, 1, MaxUnits))
	}
	if request.IsChoice() {
		maxItemCount = MaxChoices
	}
	return cmp.Or(err, requireRange("the number of pools", int64(len(names)), 1, maxItemCount), requirePoolNames(names...), requireDistinct(names))
}

func validateLineage(lineage []string) error {
	return cmp.Or(requireRange("the number of levels", int64(len(lineage)), 1, MaxPoolLevels), requirePoolNames(lineage...), requireDistinct(lineage))
}

func requirePoolNames(names ...string) error {
	if slices.Contains(names, "") {
		return fmt.Errorf("pools=%q has an empty name", names)
	}
	return nil
}

func requireDistinct(names []string) error {
	if len(slices.Compact(slices.Sorted(slices.Values(names)))) < len(names) {
		return fmt.Errorf("pools=%q repeats a name", names)
	}
	return nil
}

func requireRange(name string, value, minValue, maxValue int64) error {
	if value < minValue || value > maxValue {
		return fmt.Errorf("%s is %d, expected %d to %d", name, value, minValue, maxValue)
	}
	return nil
}
