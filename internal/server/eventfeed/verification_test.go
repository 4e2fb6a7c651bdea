package eventfeed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/fakeclock"
)

const oldRaiseCount = 24

// upgradedSite has one shard, whose events are raises from before disk format 6. The origin has applied the even ones.
type upgradedSite struct {
	*fakeSite
	roundTrip time.Duration
}

func (site upgradedSite) Submit(requests []protocol.Request, responses []protocol.Response, completed chan<- int) {
	for index, request := range requests {
		latency := site.roundTrip
		switch {
		case request.Operation == protocol.OperationReadEvents:
			page := &protocol.EventPage{NextPosition: oldRaiseCount}
			for position := request.Query.Position; position < oldRaiseCount; position++ {
				event := protocol.Event{Position: position, ChangeID: fmt.Sprint(position), Claim: uint32(position), IsUnverified: true}
				page.Encoded, _ = event.MarshalMsg(page.Encoded)
			}
			responses[index], latency = protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{Events: page}}, time.Microsecond
		case request.Query.Claim%2 == 0:
			responses[index].Code = protocol.CodeOK
		default:
			responses[index].Code = protocol.CodeGrantNotFound
		}
		time.AfterFunc(latency, func() { completed <- index })
	}
}

func TestSlowConsumerPassesRaisesOfEarlierFormats(t *testing.T) {
	for roundTrip, pollCount := range map[time.Duration]int{80 * time.Millisecond: 1, 700 * time.Millisecond: 2} {
		fakeclock.RunTest(t, func(t *testing.T) {
			feed := New(upgradedSite{&fakeSite{shards: make([]fakeShard, 1)}, roundTrip}, 0)
			var page Page
			for range pollCount {
				page = requirePage(t, feed, Query{Cursor: page.NextCursor, Limit: 100})
				time.Sleep(time.Minute)
			}
			if !page.Complete || len(page.Events) != oldRaiseCount/2 || slices.ContainsFunc(page.Events, func(event Event) bool { return event.Position%2 != 0 }) {
				t.Errorf("roundTrip=%v: page=%+v, expected the applied raises", roundTrip, page)
			}
		})
	}
}
