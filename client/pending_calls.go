package client

import "iter"

const pendingPageSize = 64

// pendingCalls holds the sent calls of a stream by index. Calls leave and end in runs of consecutive indexes, so
// most share a page with the previous one. A call that waits retains only its own page.
type pendingCalls struct {
	pages map[int64]*pendingPage
	// recent is the page of the last access, or nil. spare is an empty page, or nil.
	recent, spare *pendingPage
	count         int
}

type pendingPage struct {
	number int64
	count  int
	calls  [pendingPageSize]*itemCall
}

func (pending *pendingCalls) findPage(index int64) *pendingPage {
	if number := index / pendingPageSize; pending.recent == nil || pending.recent.number != number {
		pending.recent = pending.pages[number]
	}
	return pending.recent
}

// getCall returns nil unless index is pending.
func (pending *pendingCalls) getCall(index int64) *itemCall {
	if page := pending.findPage(index); page != nil {
		return page.calls[uint64(index)%pendingPageSize]
	}
	return nil
}

// addCall requires that index is not pending.
func (pending *pendingCalls) addCall(index int64, call *itemCall) {
	page := pending.findPage(index)
	if page == nil {
		if page, pending.spare = pending.spare, nil; page == nil {
			page = &pendingPage{}
		}
		if pending.pages == nil {
			pending.pages = map[int64]*pendingPage{}
		}
		page.number = index / pendingPageSize
		pending.pages[page.number] = page
	}
	page.calls[index%pendingPageSize] = call
	page.count++
	pending.count++
}

// removeCall requires that index is pending.
func (pending *pendingCalls) removeCall(index int64) {
	page := pending.findPage(index)
	page.calls[index%pendingPageSize] = nil
	pending.count--
	if page.count--; page.count == 0 {
		delete(pending.pages, page.number)
		pending.recent, pending.spare = nil, page
	}
}

// rangeCalls yields each call with its index, in no particular order.
func (pending *pendingCalls) rangeCalls() iter.Seq2[int64, *itemCall] {
	return func(yield func(int64, *itemCall) bool) {
		for _, page := range pending.pages {
			for offset, call := range page.calls {
				if call != nil && !yield(page.number*pendingPageSize+int64(offset), call) {
					return
				}
			}
		}
	}
}
