package protocol

import (
	"cmp"
	"fmt"
	"slices"
)

// validate checks what a shard relies on, because the API has checked it for every other request.
func (request *RecoveryRequest) validate() (err error) {
	for index := range request.Imports {
		if err := request.Imports[index].validate(); err != nil {
			return fmt.Errorf("import of id=%q: %w", request.Imports[index].ID, err)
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
	err := requirePoolNames(slices.Concat(imported.DeletedPools, imported.LostEventPools)...)
	for _, lineage := range imported.Lineages {
		err = cmp.Or(err, validateLineage(lineage))
	}
	for _, call := range imported.Calls {
		if call.Request.ID != imported.ID {
			return fmt.Errorf("a call has id=%q", call.Request.ID)
		}
		err = cmp.Or(err, validateImportedRequest(&call.Request))
	}
	return err
}

func validateImportedRequest(request *Request) error {
	err := requireRange("TTLMillis", request.TTLMillis, 0, MaxUnits)
	operation, names, minQuantity := request.Operation, []string(nil), int64(0)
	switch operation {
	case OperationGrant, OperationIncreaseLimit:
		minQuantity = 1
	case OperationAdjust, OperationAmend:
		minQuantity = -MaxUnits
	default:
	}
	for _, item := range request.ListItems() {
		names = append(names, item.Pool)
		err = cmp.Or(err, requireRange("Quantity", item.Quantity, minQuantity, MaxUnits))
	}
	switch cart := request.Cart; {
	case cart == nil && operation == OperationAmend, cart != nil && operation != OperationGrant && operation != OperationAmend:
		return fmt.Errorf("operation=%d does not match hasCart=%t", operation, cart != nil)
	case request.IsChoice():
		err = cmp.Or(err, requireRange("the number of choices", int64(len(names)), 1, MaxChoices))
	case cart != nil:
		err = cmp.Or(err, requireRange("the number of items", int64(len(names)), 1, MaxCartItems))
	case operation != OperationGrant && operation != OperationCreatePool && operation != OperationIncreaseLimit:
		return err // Its pool is optional.
	}
	return cmp.Or(err, requirePoolNames(names...), requireDistinct(names))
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
