package record

import (
	"cmp"
	"encoding/json"
	"slices"
)

// MaxItemCount is the size of the largest cart that the check sends.
const MaxItemCount = 3

// Item is a grant's part of one pool.
type Item struct {
	Pool      string `json:"pool"`
	Quantity  int64  `json:"quantity"`
	Remaining int64  `json:"remaining,omitempty"`
}

// Items holds a cart, sorted by pool and padded with zero items. It is an array so that requests and bodies are
// comparable, and has one extra element so that decoding keeps an unexpected item.
type Items [MaxItemCount + 1]Item

// SortItems returns the items in the order of a response.
func SortItems(unsorted []Item) (items Items) {
	copy(items[:], slices.SortedFunc(slices.Values(unsorted), func(left, right Item) int { return cmp.Compare(left.Pool, right.Pool) }))
	return items
}

// ListItems returns the items without the padding.
func (items Items) ListItems() []Item {
	return slices.DeleteFunc(items[:], func(item Item) bool { return item == Item{} })
}

// IsEmpty reports whether there is no item.
func (items Items) IsEmpty() bool { return items == Items{} }

// FindItem returns the item of the pool, or a zero item.
func (items Items) FindItem(pool string) Item {
	for _, item := range items {
		if item.Pool == pool {
			return item
		}
	}
	return Item{}
}

// MarshalJSON omits the padding.
func (items Items) MarshalJSON() ([]byte, error) { return json.Marshal(items.ListItems()) }

// GetItems returns the cart, or else Pool and Quantity as one item.
func (request Request) GetItems() Items {
	if request.Items.IsEmpty() {
		return Items{{Pool: request.Pool, Quantity: request.Quantity}}
	}
	return request.Items
}

// ListOptions returns AnyOf without the padding.
func (request Request) ListOptions() []string {
	return slices.DeleteFunc(request.AnyOf[:], func(pool string) bool { return pool == "" })
}

// SplitChanges returns an amendment's members add and remove.
func (request Request) SplitChanges() (additions, removals []Item) {
	for _, item := range request.Changes.ListItems() {
		if item.Quantity > 0 {
			additions = append(additions, item)
		} else {
			removals = append(removals, Item{Pool: item.Pool, Quantity: -item.Quantity})
		}
	}
	return additions, removals
}
