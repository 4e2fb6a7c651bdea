package httpapi

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// itemDecoderPool spares the decoder of the body, which may be in the middle of a batch.
var itemDecoderPool = sync.Pool{New: func() any { return new(bodyDecoder) }}

func (object *object) takeItem() (pool string, quantity int64) {
	return object.takeName(fieldPool), object.takeInteger(fieldQuantity, 1, protocol.MaxUnits)
}

// takeCart returns the items member, and the pool that it lists first.
func (object *object) takeCart() (firstPool string, cart *protocol.Cart) {
	if object.hasField(fieldPool) || object.hasField(fieldQuantity) {
		object.fail("field items excludes the fields pool and quantity")
	}
	if object.hasField(fieldAnyOf) || object.hasField(fieldMinQuantity) {
		object.fail("field items excludes the fields any_of and min_quantity")
	}
	items, err := parseItems(object, "items", object.takeValue(fieldItems), 1)
	if err != nil {
		object.fail("%w", err)
		return "", nil
	}
	firstPool = items[0].Pool
	if pool := sortItems(items); pool != "" {
		object.fail("items lists pool=%q more than once", pool)
	}
	return firstPool, &protocol.Cart{Items: items}
}

// sortItems returns a pool that occurs twice, or "".
func sortItems(items []protocol.Item) (repeatedPool string) {
	slices.SortFunc(items, func(left, right protocol.Item) int { return strings.Compare(left.Pool, right.Pool) })
	for index := 1; index < len(items); index++ {
		if items[index].Pool == items[index-1].Pool {
			return items[index].Pool
		}
	}
	return ""
}

// parseItems takes a value of parent whose syntax is valid.
func parseItems(parent *object, fieldName string, value jsontext.Value, minCount int) ([]protocol.Item, error) {
	const typicalItemCount = 4
	decoder := itemDecoderPool.Get().(*bodyDecoder)
	defer itemDecoderPool.Put(decoder)
	if !decoder.startArray(parent, value) || minCount > 0 && !decoder.hasElement() {
		return nil, fmt.Errorf("%s=%s must be an array of 1 to %d objects", fieldName, parent.formatValue(value), protocol.MaxCartItems)
	}
	items := make([]protocol.Item, 0, typicalItemCount)
	for decoder.hasElement() {
		if len(items) == protocol.MaxCartItems {
			return nil, fmt.Errorf("%s has more than %d elements", fieldName, protocol.MaxCartItems)
		}
		var element object
		if err := decoder.readObject(&element); err != nil {
			return nil, err
		}
		pool, quantity := element.takeItem()
		if err := element.finish(); err != nil {
			return nil, fmt.Errorf("%s[%d]: %w", fieldName, len(items), err)
		}
		items = append(items, protocol.Item{Pool: pool, Quantity: quantity})
	}
	return items, nil
}

// appendGrantedUnits appends the members that say what a grant request has got.
func appendGrantedUnits(output []byte, request *protocol.Request, grant *protocol.Grant) []byte {
	switch {
	case request.Cart == nil:
		return appendItem(append(output, ','), request.Pool, request.Quantity)
	case request.IsChoice():
		return appendItem(append(output, ','), grant.Pool, grant.Quantity)
	default:
		return appendItems(output, request.Cart.Items, false)
	}
}

func appendItem(output []byte, pool string, quantity int64) []byte {
	return appendInteger(appendString(append(output, `"pool":`...), pool), `,"quantity":`, quantity)
}

func appendItems(output []byte, items []protocol.Item, hasRemaining bool) []byte {
	return appendItemList(append(output, `,"items":`...), items, hasRemaining)
}

// appendItemList takes at least one item.
func appendItemList(output []byte, items []protocol.Item, hasRemaining bool) []byte {
	output = append(output, '[')
	for _, item := range items {
		if output = appendItem(append(output, '{'), item.Pool, item.Quantity); hasRemaining {
			output = appendInteger(output, `,"remaining":`, item.Remaining)
		}
		output = append(output, "},"...)
	}
	return append(output[:len(output)-1], ']')
}
