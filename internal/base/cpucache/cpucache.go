// Package cpucache prefetches memory into the processor's cache, and does not wait for it. Several cache misses
// then overlap, where the code that uses the memory would take them one by one: see journal/escrow-cpu.md.
package cpucache

import "unsafe"

// These bound the cost of a long slice.
const (
	maxSliceBytes  = 1024
	MaxObjectCount = 16
)

// LoadObject accepts nil.
func LoadObject[Object any](object *Object) {
	if object != nil {
		loadRange(unsafe.Pointer(object), unsafe.Sizeof(*object))
	}
}

// LoadSlice loads the first elements, and not what they point to.
func LoadSlice[Element any](elements []Element) {
	if len(elements) > 0 {
		loadRange(unsafe.Pointer(&elements[0]), min(uintptr(len(elements))*unsafe.Sizeof(elements[0]), maxSliceBytes))
	}
}

// LoadString loads the first bytes of text.
func LoadString(text string) { LoadSlice(unsafe.Slice(unsafe.StringData(text), len(text))) }

// LoadObjects loads what the first elements point to.
func LoadObjects[Object any](objects []*Object) {
	for _, object := range objects[:min(len(objects), MaxObjectCount)] {
		LoadObject(object)
	}
}
