package node

import (
	"sync"
	"testing"
)

// The counter is not atomic, so two owners at once lose increments and fail the race detector. An
// event that no owner takes leaves the test waiting.
func TestEveryEventIsHandledByOneOwnerAtATime(t *testing.T) {
	const producerCount, eventCount = 8, 5000
	inbox := inbox{handOff: make(chan struct{}, 1)}
	var handledCount int
	var unhandled sync.WaitGroup
	unhandled.Add(producerCount * eventCount)
	handleEvent := func() {
		handledCount++
		unhandled.Done()
	}
	var group events
	runIteration := func() {
		inbox.swap(&group)
		for _, callback := range group.callbacks {
			callback()
		}
		group.reset()
		if !inbox.release() {
			inbox.passOwnership()
		}
	}
	for range producerCount {
		go func() {
			for index := range eventCount {
				if index%2 == 0 {
					inbox.addCallback(handleEvent)
				} else if _, isOwner := inbox.add(func(queued *events) { queued.callbacks = append(queued.callbacks, handleEvent) }); isOwner {
					runIteration()
				}
			}
		}()
	}
	go func() {
		for {
			select {
			case <-inbox.handOff:
				runIteration()
			case <-t.Context().Done():
				return
			}
		}
	}()
	unhandled.Wait()
	if handledCount != producerCount*eventCount {
		t.Errorf("handledCount=%d, expected %d", handledCount, producerCount*eventCount)
	}
}
