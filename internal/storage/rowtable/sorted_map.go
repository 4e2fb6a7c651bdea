package rowtable

import (
	"strings"

	"github.com/tidwall/btree"
)

// SortedMap is an ordered map of byte strings, in copy-on-write pages: see journal/row-pages.md. Its zero value is empty.
// It copies its arguments. The keys and values that it returns are valid until its next write.
type SortedMap struct {
	pages    btree.Map[string, *page]
	owner    *pageOwner
	rowCount int
	// lastWritten is nil or a page of owner. Most writes of holds are adjacent to the previous one, and need no search of pages.
	lastWritten *page
}

// pageOwner identifies the only SortedMap that has a page, and may therefore change it.
type pageOwner struct{ _ byte }

// Clone takes constant time. Another goroutine may use the result.
func (m *SortedMap) Clone() *SortedMap {
	m.owner, m.lastWritten = new(pageOwner), nil
	return &SortedMap{pages: *m.pages.Copy(), owner: new(pageOwner), rowCount: m.rowCount}
}

// CountRows returns the number of keys.
func (m *SortedMap) CountRows() int { return m.rowCount }

// findPage returns the only page that can have key, or nil.
func (m *SortedMap) findPage(key string) (found *page) {
	if last := m.lastWritten; last != nil && key >= last.lowKey && (last.highKey == "" || key < last.highKey) {
		return last
	}
	m.pages.Descend(key, func(_ string, candidate *page) bool {
		found = candidate
		return false
	})
	return found
}

// findNextLowKey returns "" if no page starts at or after key.
func (m *SortedMap) findNextLowKey(key string) (next string) {
	m.pages.Ascend(key, func(lowKey string, _ *page) bool {
		next = lowKey
		return false
	})
	return next
}

func (m *SortedMap) getValue(key string) (value []byte, found bool) {
	if p := m.findPage(key); p != nil {
		if index, found := p.findSlot(key); found {
			return p.getValue(p.slots[index]), true
		}
	}
	return nil, false
}

// Put adds key, or replaces its value.
func (m *SortedMap) Put(key string, value []byte) { m.replaceValue(key, value, func([]byte) {}) }

// replaceValue is Put that first passes any previous value to visitPrevious.
func (m *SortedMap) replaceValue(key string, value []byte, visitPrevious func([]byte)) {
	p := m.findPage(key)
	if p == nil {
		p = &page{owner: m.owner, highKey: m.findNextLowKey("")}
		m.pages.Set("", p)
	}
	p = m.editPage(p)
	if index, found := p.findSlot(key); found {
		visitPrevious(p.getValue(p.slots[index]))
		p.replaceValue(index, key, value)
	} else {
		p.insertRow(index, key, value)
		m.rowCount++
	}
	m.restoreLimits(p)
}

// Delete removes key, if it is present.
func (m *SortedMap) Delete(key string) { m.deleteValue(key, func([]byte) {}) }

func (m *SortedMap) deleteValue(key string, visitPrevious func([]byte)) {
	p := m.findPage(key)
	if p == nil {
		return
	}
	if index, found := p.findSlot(key); found {
		visitPrevious(p.getValue(p.slots[index]))
		p = m.editPage(p)
		p.deleteRow(index)
		m.rowCount--
		m.restoreLimits(p)
	}
}

func (m *SortedMap) editPage(p *page) *page {
	if m.lastWritten = p; p.owner != m.owner {
		m.setPage(p.copyRows(m.owner, p.slots, 1))
	}
	return m.lastWritten
}

func (m *SortedMap) setPage(p *page) {
	m.pages.Set(p.lowKey, p)
	m.lastWritten = p
}

// restoreLimits follows a write to p. Pages are not merged: one that has few rows left also has small arrays.
func (m *SortedMap) restoreLimits(p *page) {
	switch {
	case len(p.slots) == 0:
		m.pages.Delete(p.lowKey)
		m.lastWritten = nil
	case p.isOversized():
		m.splitPage(p)
	case p.hasExcessGarbage():
		m.setPage(p.copyRows(m.owner, p.slots, 1))
	}
}

// splitPage leaves the lower rows where they are. Keys mostly ascend, so the last page keeps nearly all, and its successor gets room for as many.
func (m *SortedMap) splitPage(low *page) {
	highCount, capacityFactor := len(low.slots)/2, 2
	if low.highKey == "" && len(low.slots) >= 8 {
		highCount, capacityFactor = len(low.slots)/8, 9
	}
	high := low.copyRows(m.owner, low.slots[len(low.slots)-highCount:], capacityFactor)
	low.slots, low.liveSize = low.slots[:len(low.slots)-highCount], low.liveSize-high.liveSize
	firstKey, lastKey, nextKey := low.getKey(low.slots[0]), low.getKey(low.slots[len(low.slots)-1]), high.getKey(high.slots[0])
	low.setPrefix(strings.Clone(firstKey[:measureCommonPrefix(firstKey, lastKey)]))
	high.lowKey = strings.Clone(nextKey[:measureCommonPrefix(lastKey, nextKey)+1]) // Short keys share cache lines.
	low.highKey, high.highKey = high.lowKey, m.findNextLowKey(high.lowKey)
	m.setPage(high)
}

// GetFirstKey returns the lowest key that is at least start.
func (m *SortedMap) GetFirstKey(start string) (first string, found bool) {
	m.visitRows(start, func(key string, _ []byte) bool {
		first, found = key, true
		return false
	})
	return first, found
}

// visitRows reports whether visit has accepted every row from start on.
func (m *SortedMap) visitRows(start string, visit func(key string, value []byte) bool) (isComplete bool) {
	lowKey := start
	if first := m.findPage(start); first != nil {
		lowKey = first.lowKey
	}
	isComplete = true
	m.pages.Ascend(lowKey, func(_ string, p *page) bool {
		for index, _ := p.findSlot(start); isComplete && index < len(p.slots); index++ {
			isComplete = visit(p.getKey(p.slots[index]), p.getValue(p.slots[index]))
		}
		return isComplete
	})
	return isComplete
}

// getKeyAt requires rowOffset to be below CountRows.
func (m *SortedMap) getKeyAt(rowOffset int) (key string) {
	m.pages.Scan(func(_ string, p *page) bool {
		if rowOffset < len(p.slots) {
			key = p.getKey(p.slots[rowOffset])
		}
		rowOffset -= len(p.slots)
		return rowOffset >= 0
	})
	return key
}
