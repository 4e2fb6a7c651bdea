package rowtable

import (
	"encoding/binary"
	"slices"
	"strings"
	"unsafe"
)

const (
	// A page splits above maxPageRows or maxPageBytes. These bound what a write moves, and what the first one after a clone copies.
	maxPageRows  = 96
	maxPageBytes = 4 << 10
	// minGarbageBytes keeps a small page from being rebuilt at every write.
	minGarbageBytes = 1 << 10
)

// page holds adjacent rows of a SortedMap in two arrays without pointers. A row therefore costs no allocation, and the
// garbage collector does not visit it.
type page struct {
	owner *pageOwner
	// lowKey is the page's key in SortedMap.pages. No other page has a key from lowKey to below highKey, where "" means no limit.
	lowKey, highKey string
	// prefix starts every key of the page.
	prefix string
	slots  []rowSlot // Ordered by key.
	// data holds each row's key and then its value, in any order. liveSize is the part that slots refer to.
	data     []byte
	liveSize int
}

type rowSlot struct {
	// head is the bytes of the key that follow page.prefix. A comparison that it decides reads nothing from page.data.
	head                       uint32
	offset, keySize, valueSize uint32
}

func (p *page) getKey(slot rowSlot) string { return viewAsString(p.data[slot.offset:][:slot.keySize]) }

func (p *page) getValue(slot rowSlot) []byte {
	return p.data[slot.offset+slot.keySize:][:slot.valueSize:slot.valueSize]
}

func makeHead(suffix string) uint32 {
	var head [4]byte
	copy(head[:], suffix)
	return binary.BigEndian.Uint32(head[:])
}

// findSlot returns the index of the first row whose key is at least key.
func (p *page) findSlot(key string) (index int, found bool) {
	if len(key) < len(p.prefix) || key[:len(p.prefix)] != p.prefix {
		if key < p.prefix {
			return 0, false
		}
		return len(p.slots), false
	}
	head, end := makeHead(key[len(p.prefix):]), len(p.slots)
	for index < end {
		middle := (index + end) / 2
		if slot := p.slots[middle]; slot.head < head || slot.head == head && p.getKey(slot) < key {
			index = middle + 1
		} else {
			end = middle
		}
	}
	return index, index < len(p.slots) && p.slots[index].head == head && p.getKey(p.slots[index]) == key
}

func (p *page) insertRow(index int, key string, value []byte) {
	if len(p.slots) == 0 {
		p.prefix = strings.Clone(key)
	} else if size := measureCommonPrefix(p.prefix, key); size < len(p.prefix) {
		p.setPrefix(p.prefix[:size])
	}
	p.slots = slices.Insert(p.slots, index, p.appendRow(key, value))
}

func (p *page) replaceValue(index int, key string, value []byte) {
	slot := &p.slots[index]
	if len(value) <= int(slot.valueSize) {
		p.liveSize -= int(slot.valueSize) - len(value)
		slot.valueSize = uint32(copy(p.getValue(*slot), value))
	} else {
		p.liveSize -= int(slot.keySize + slot.valueSize)
		*slot = p.appendRow(key, value)
	}
}

func (p *page) deleteRow(index int) {
	p.liveSize -= int(p.slots[index].keySize + p.slots[index].valueSize)
	p.slots = slices.Delete(p.slots, index, index+1)
}

func (p *page) appendRow(key string, value []byte) rowSlot {
	slot := rowSlot{makeHead(key[len(p.prefix):]), uint32(len(p.data)), uint32(len(key)), uint32(len(value))}
	p.data, p.liveSize = append(append(p.data, key...), value...), p.liveSize+len(key)+len(value)
	return slot
}

func (p *page) setPrefix(prefix string) {
	p.prefix = prefix
	for index, slot := range p.slots {
		p.slots[index].head = makeHead(p.getKey(slot)[len(prefix):])
	}
}

func (p *page) isOversized() bool {
	return len(p.slots) > maxPageRows || p.liveSize > maxPageBytes && len(p.slots) > 1
}

func (p *page) hasExcessGarbage() bool { return len(p.data) > 3*p.liveSize+minGarbageBytes }

// copyRows returns a page with the bounds of p and the rows of slots, which is not empty. It has room for capacityFactor times as many, and for values that grow.
func (p *page) copyRows(owner *pageOwner, slots []rowSlot, capacityFactor int) *page {
	size := 0
	for _, slot := range slots {
		size += int(slot.keySize + slot.valueSize)
	}
	firstKey, lastKey := p.getKey(slots[0]), p.getKey(slots[len(slots)-1])
	copied := &page{
		owner: owner, lowKey: p.lowKey, highKey: p.highKey, prefix: strings.Clone(firstKey[:measureCommonPrefix(firstKey, lastKey)]),
		slots: make([]rowSlot, len(slots), capacityFactor*len(slots)), data: make([]byte, 0, capacityFactor*size+size/8),
	}
	for index, slot := range slots {
		copied.slots[index] = copied.appendRow(p.getKey(slot), p.getValue(slot))
	}
	return copied
}

func measureCommonPrefix(left, right string) (size int) {
	if len(left) <= len(right) && right[:len(left)] == left {
		return len(left)
	}
	for size < len(left) && size < len(right) && left[size] == right[size] {
		size++
	}
	return size
}

// viewAsString does not copy. The result is valid until data changes.
func viewAsString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
