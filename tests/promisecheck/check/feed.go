package check

import (
	"maps"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// feedSubject names a grant, an adjustment or the lifecycle of a pool. Only the events of one subject have a fixed order.
type feedSubject struct{ grantID, adjustmentID, pool string }

type eventsBySubject map[feedSubject][]record.FeedEvent

type poolGrant struct{ pool, grantID string }

// consumer is one reader of a site's feed, which starts at the beginning and follows next_cursor.
type consumer struct {
	site, cursor string
	isReceived   map[string]bool
	// events omits deleted pools, and those that the record does not cover.
	events eventsBySubject
	// deletedGrants holds the grants of deleted pools that have had an event, and each purged pool with the id "".
	deletedGrants map[poolGrant]bool
	// hasFinished is set if the consumer reached the end of the feed while the cluster was idle.
	hasFinished bool
	// isLosable holds the ids of the events that it may have read from commits that were then lost.
	isLosable map[string]bool
}

// checkFeeds checks that all consumers of a site got the same events, and then compares those with the other calls.
func (checker *checker) checkFeeds() {
	consumers := checker.collectConsumers()
	references := map[string]*consumer{}
	for _, consumer := range consumers {
		if consumer.hasFinished && len(consumer.isLosable) == 0 {
			references[consumer.site] = consumer
		}
	}
	isComplete := len(consumers) > 0
	for name, consumer := range consumers {
		if !consumer.hasFinished {
			isComplete = false
			continue
		}
		checker.checkDeletedEvents(consumer)
		reference := references[consumer.site]
		if reference == nil {
			isComplete = false
			continue
		}
		expected := reference.events
		for _, subjects := range []eventsBySubject{expected, consumer.events} {
			for subject := range subjects {
				surviving := slices.DeleteFunc(slices.Clone(consumer.events[subject]), func(event record.FeedEvent) bool {
					return consumer.isLosable[event.EventID] && !reference.isReceived[event.EventID]
				})
				if !slices.Equal(surviving, expected[subject]) {
					checker.addViolation(Feed, "consumer=%s got events=%+v, but another got %+v", name, consumer.events[subject], expected[subject])
				}
			}
		}
	}
	if !isComplete {
		if !checker.options.IsPartial {
			checker.addViolation(Feed, "the record lacks the end of a feed of the idle cluster")
		}
		return
	}
	events := eventsBySubject{}
	for _, consumer := range references {
		for subject, sequence := range consumer.events {
			events[subject] = append(events[subject], sequence...)
		}
	}
	checker.checkEventVersions(events)
	checker.checkTourEvents(events)
	maps.DeleteFunc(events, func(_ feedSubject, sequence []record.FeedEvent) bool {
		return checker.tour.pools[sequence[0].Pool] != nil
	})
	checker.compareFeedWithCalls(events)
}

// checkDeletedEvents checks that a finished consumer has each grant of a deleted pool, or knows that it may have missed some.
func (checker *checker) checkDeletedEvents(consumer *consumer) {
	for _, pool := range checker.pools {
		if pool.isLive() || consumer.deletedGrants[poolGrant{pool: pool.name}] {
			continue
		}
		for _, grant := range pool.grants {
			isOfSite := strings.HasPrefix(grant.id, "@") && canBeHomeSite(consumer.site, grant.id)
			if isOfSite && grant.firstGranted != nil && !consumer.deletedGrants[poolGrant{pool.name, grant.id}] {
				checker.addViolation(Feed, "pool=%s has neither a purged event nor one for %v", pool.name, grant.firstGranted)
			}
		}
	}
}

// collectConsumers checks each delivery of an event by itself, and returns the consumers by name.
func (checker *checker) collectConsumers() map[string]*consumer {
	consumers, eventsByID := map[string]*consumer{}, map[string]record.FeedEvent{}
	for _, read := range checker.calls {
		if read.Operation != record.ReadFeed {
			continue
		}
		if consumers[read.ID] == nil {
			consumers[read.ID] = &consumer{site: read.Site, isReceived: map[string]bool{}, isLosable: map[string]bool{}, events: eventsBySubject{}, deletedGrants: map[poolGrant]bool{}}
		}
		if !read.IsSuccess() {
			continue
		}
		consumer := consumers[read.ID]
		if read.Cursor != consumer.cursor || int64(len(read.page.Events)) > read.Quantity {
			checker.addViolation(Feed, "expected cursor=%q and at most %d events: %v", consumer.cursor, read.Quantity, read)
		}
		consumer.cursor, consumer.hasFinished = read.page.NextCursor, read.page.IsEndOfFeed() && checker.isIdle(read)
		for _, event := range read.page.Events {
			switch earlier, isKnown := eventsByID[event.EventID]; {
			case isKnown && earlier != event:
				checker.addViolation(Feed, "one event_id for two events: %+v and %+v", earlier, event)
			case consumer.isReceived[event.EventID]:
				checker.addViolation(Feed, "event=%+v was delivered twice: %v", event, read)
			case !canBeHomeSite(read.Site, event.GrantID):
				checker.addViolation(Feed, "event=%+v is in the feed of site=%s", event, read.Site)
			}
			eventsByID[event.EventID], consumer.isReceived[event.EventID] = event, true
			if checker.mayShowLostCommit(read) {
				consumer.isLosable[event.EventID] = true
			}
			if pool := checker.findPool(event.Pool); pool != nil && pool.isLive() {
				consumer.events.addEvent(event)
			} else if pool != nil && event.Type == "purged" && read.End < pool.deletionStart {
				checker.addViolation(Feed, "pool=%s was purged before its deletion: %v", pool.name, read)
			} else if event.Type == "granted" || event.Type == "held" || event.Type == "purged" {
				consumer.deletedGrants[poolGrant{event.Pool, event.GrantID}] = true
			}
		}
	}
	checker.report.Coverage["feed_events"] = len(eventsByID)
	return consumers
}

func (events eventsBySubject) addEvent(event record.FeedEvent) {
	subject := feedSubject{grantID: event.GrantID}
	if event.Type == "adjusted" {
		subject.adjustmentID = event.ID
	} else if event.GrantID == "" {
		subject.pool = event.Pool
	}
	events[subject] = append(events[subject], event)
}

func canBeHomeSite(site, id string) bool {
	return !strings.HasPrefix(id, "@") || strings.HasPrefix(id, "@"+site+":") || strings.HasPrefix(id, "@"+site+"/")
}
