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
	items, err := parseItems(object.takeValue(fieldItems))
	if err != nil {
		object.fail("%w", err)
		return "", nil
	}
	firstPool = items[0].Pool
	slices.SortFunc(items, func(left, right protocol.Item) int { return strings.Compare(left.Pool, right.Pool) })
	for index, item := range items[1:] {
		if item.Pool == items[index].Pool {
			object.fail("items lists pool=%q more than once", item.Pool)
		}
	}
	return firstPool, &protocol.Cart{Items: items}
}

// parseItems takes a value whose syntax is valid.
func parseItems(value jsontext.Value) ([]protocol.Item, error) {
	const typicalItemCount = 4
	decoder := itemDecoderPool.Get().(*bodyDecoder)
	defer itemDecoderPool.Put(decoder)
	decoder.start(value)
	if value.Kind() != '[' || decoder.readDelimiter() != nil || decoder.PeekKind() == ']' {
		return nil, fmt.Errorf("items=%s must be an array of 1 to %d objects", formatExcerpt(value), protocol.MaxCartItems)
	}
	items := make([]protocol.Item, 0, typicalItemCount)
	for decoder.PeekKind() != ']' {
		if len(items) == protocol.MaxCartItems {
			return nil, fmt.Errorf("items has more than %d elements", protocol.MaxCartItems)
		}
		var element object
		if err := decoder.readObject(&element); err != nil {
			return nil, err
		}
		pool, quantity := element.takeItem()
		if err := element.finish(); err != nil {
			return nil, fmt.Errorf("items[%d]: %w", len(items), err)
		}
		items = append(items, protocol.Item{Pool: pool, Quantity: quantity})
	}
	return items, nil
}

// appendRequestedUnits appends the members of a grant request that say what it is for.
func appendRequestedUnits(output []byte, request *protocol.Request) []byte {
	if request.Cart != nil {
		return appendItems(output, request.Cart.Items, false)
	}
	return appendItem(append(output, ','), request.Pool, request.Quantity)
}

func appendItem(output []byte, pool string, quantity int64) []byte {
	return appendInteger(appendString(append(output, `"pool":`...), pool), `,"quantity":`, quantity)
}

func appendItems(output []byte, items []protocol.Item, hasRemaining bool) []byte {
	output = append(output, `,"items":[`...)
	for _, item := range items {
		if output = appendItem(append(output, '{'), item.Pool, item.Quantity); hasRemaining {
			output = appendInteger(output, `,"remaining":`, item.Remaining)
		}
		output = append(output, "},"...)
	}
	return append(output[:len(output)-1], ']')
}
