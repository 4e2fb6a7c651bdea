package eventfeed

import "github.com/escrowd/escrowd/internal/cluster/protocol"

// maxVerifiedRaises bounds the memory of Feed.verifiedRaises.
const maxVerifiedRaises = 1 << 16

// raiseKey identifies one claim of a raise from before disk format 6.
type raiseKey struct {
	id, pool string
	claim    uint32
}

func makeRaiseKey(event *protocol.Event) raiseKey {
	return raiseKey{event.ChangeID, event.Pool, event.Claim}
}

// verifyEvents returns CodeOK for each event that has happened, CodeGrantNotFound for a raise that its origin has not applied,
// or the code of a failed request. It keeps the origins' responses, which are final: one can take longer than a page
// waits, and a consumer can return after the read is gone.
func (feed *Feed) verifyEvents(events []protocol.Event) []protocol.Code {
	codes := make([]protocol.Code, len(events))
	var requests []protocol.Request
	var eventIndexes []int
	feed.mutex.Lock()
	for index := range events {
		event := &events[index]
		if !event.IsUnverified {
			codes[index] = protocol.CodeOK
		} else if code, found := feed.verifiedRaises[makeRaiseKey(event)]; found {
			codes[index] = code
		} else {
			eventIndexes = append(eventIndexes, index)
			requests = append(requests, protocol.Request{Operation: protocol.OperationVerifyRaise, ID: event.ChangeID, Pool: event.Pool, Query: &protocol.Query{Claim: event.Claim}})
		}
	}
	feed.mutex.Unlock()
	if len(requests) == 0 {
		return codes
	}
	responses, completed := make([]protocol.Response, len(requests)), make(chan int, len(requests))
	feed.backend.Submit(requests, responses, completed)
	for range requests {
		requestIndex := <-completed
		index := eventIndexes[requestIndex]
		codes[index] = responses[requestIndex].Code
		feed.saveVerification(&events[index], codes[index])
	}
	return codes
}

func (feed *Feed) saveVerification(event *protocol.Event, code protocol.Code) {
	if code != protocol.CodeOK && code != protocol.CodeGrantNotFound {
		return
	}
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	if len(feed.verifiedRaises) == maxVerifiedRaises {
		clear(feed.verifiedRaises)
	}
	feed.verifiedRaises[makeRaiseKey(event)] = code
}
