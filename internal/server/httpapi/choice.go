package httpapi

import (
	"fmt"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// maxChoiceSize keeps a choice within a line of the stream. Only names that are mostly quotes and backslashes can exceed it.
const maxChoiceSize = 10 << 10

// takeChoice reads the members of a grant with any_of or min_quantity. One that leaves nothing to choose is a plain grant.
func (object *object) takeChoice(request *protocol.Request) {
	var pools []string
	switch {
	case !object.hasField(fieldAnyOf):
		pools = []string{object.takeName(fieldPool)}
	case object.hasField(fieldPool):
		object.fail("field any_of excludes the field pool")
	default:
		var err error
		if pools, err = parseChoices(object, object.takeValue(fieldAnyOf)); err != nil {
			object.fail("%w", err)
		}
	}
	quantity := object.takeInteger(fieldQuantity, 1, protocol.MaxUnits)
	cart := &protocol.Cart{MinQuantity: quantity, Items: make([]protocol.Item, len(pools))}
	if object.hasField(fieldMinQuantity) {
		cart.MinQuantity = object.takeInteger(fieldMinQuantity, 1, quantity)
	}
	for index, pool := range pools {
		cart.Items[index] = protocol.Item{Pool: pool, Quantity: quantity}
	}
	switch {
	case object.err != nil:
	case len(pools) == 1 && cart.MinQuantity == quantity:
		request.Pool, request.Quantity = pools[0], quantity
	default:
		request.Pool, request.Cart = pools[0], cart
	}
}

// parseChoices takes a value of parent whose syntax is valid.
func parseChoices(parent *object, value jsontext.Value) (pools []string, err error) {
	decoder := itemDecoderPool.Get().(*bodyDecoder)
	defer itemDecoderPool.Put(decoder)
	if !decoder.startArray(parent, value) || !decoder.hasElement() {
		return nil, fmt.Errorf("any_of=%s must be an array of 1 to %d pool names", parent.formatValue(value), protocol.MaxChoices)
	}
	var encoded []byte
	for decoder.hasElement() {
		if len(pools) == protocol.MaxChoices {
			return nil, fmt.Errorf("any_of has more than %d elements", protocol.MaxChoices)
		}
		element := object{isPacked: parent.isPacked}
		if element.values[fieldPool], err = decoder.readValue(); err != nil {
			return nil, err
		}
		pool := element.takeName(fieldPool)
		if element.err != nil {
			return nil, fmt.Errorf("any_of[%d]: %w", len(pools), element.err)
		}
		if slices.Contains(pools, pool) {
			return nil, fmt.Errorf("any_of lists pool=%q more than once", pool)
		}
		pools, encoded = append(pools, pool), appendString(encoded, pool)
	}
	if len(encoded) > maxChoiceSize {
		return nil, fmt.Errorf("any_of has size=%d as JSON strings, expected at most %d bytes", len(encoded), maxChoiceSize)
	}
	return pools, nil
}
