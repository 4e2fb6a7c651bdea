package ledger

import (
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

const (
	// An event's position is the offset of its record, followed by the index of its pool in poolIndexBits.
	poolIndexBits = 6
	// maxEventPageBytes keeps a page with long names within one packet.
	maxEventPageBytes = 1 << 20
)

const _ = uint(1<<poolIndexBits - protocol.MaxCartItems*protocol.MaxPoolLevels)

// GetEventOffset returns the offset in the record log from which the events at or after position are read.
func GetEventOffset(position uint64) int64 {
	return int64(position & (1<<recoveryNumberShift - 1) >> poolIndexBits)
}

func getFirstPosition(offset int64) uint64 { return uint64(offset) << poolIndexBits }

// EventCollector builds one page of a shard's event feed from consecutive committed records. It needs no event loop.
type EventCollector struct {
	freed         *freedPools
	startPosition uint64
	limit         int
	events        []protocol.Event
	byteCount     int
	// omittedPosition is that of the first event that did not fit, or 0.
	omittedPosition uint64
	lookupKeys      []string
	// incompleteIndexes lists the events that need the records of lookupKeys.
	incompleteIndexes []int
	hasPassedPurge    bool
	err               error
	// LogStarts gives the positions of the page their recovery numbers.
	LogStarts LogStarts
}

// NewEventCollector collects up to limit events from startPosition on. rows must not change.
func NewEventCollector(rows *rowtable.Table, startPosition uint64, limit int) *EventCollector {
	return &EventCollector{freed: newFreedPools(rows), startPosition: startPosition, limit: max(limit, 1)}
}

// AddRecord reports whether the page has room for further events.
func (c *EventCollector) AddRecord(stored recordlog.Record) bool {
	header, body, err := splitRecord(stored.Value)
	switch {
	case err != nil:
		c.err = err
	case !header.isPresent:
		c.err = c.addHeaderlessRecord(stored.Offset, string(stored.Key), body)
	case header.eventType != protocol.EventNone:
		event := protocol.Event{Position: getFirstPosition(stored.Offset), Type: header.eventType, TimeMillis: header.timeMillis, ChangeID: string(header.changeID)}
		var grant Record
		c.err = decodeEventContent(&event, &grant, stored.Key, &header, body)
		for name, units := range header.rangePools() {
			pool := c.freed.findPool(name)
			if (units != 0 || event.Type.IsLifecycle()) && !pool.isFreed || event.Type == protocol.EventPurged && (pool.isFreed || stored.Key[0] == lostEventsRecordPrefix[0]) {
				if event.Pool, event.Quantity = pool.name, units; grant.IsCart() {
					event.PoolSuffixLength = grant.getPoolSuffixLength(pool.name)
				}
				if c.addEvent(&event) && event.PoolSuffixLength == unknownSuffixLength {
					c.lookupKeys, c.incompleteIndexes = append(c.lookupKeys, event.GrantID), append(c.incompleteIndexes, len(c.events)-1)
				}
			} else if event.Type == protocol.EventPurged {
				c.hasPassedPurge = true
			}
			event.Position++
		}
	}
	return c.err == nil && len(c.events) < c.limit && c.byteCount < maxEventPageBytes && len(c.lookupKeys) < maxLookupsPerPage
}

func (c *EventCollector) addEvent(event *protocol.Event) (isAdded bool) {
	switch {
	case event.Position < c.startPosition:
	case len(c.events) < c.limit:
		c.events, c.byteCount = append(c.events, *event), c.byteCount+event.Msgsize()
		return true
	case c.omittedPosition == 0:
		c.omittedPosition = event.Position
	}
	return false
}

// HasPassedPurge reports whether the page omits a purged event, which is right only if the rows were current.
func (c *EventCollector) HasPassedPurge() bool { return c.hasPassedPurge }

// BuildPage takes the offset after the last added record, and the result of ReadVersions.
func (c *EventCollector) BuildPage(endOffset int64, versions map[string][]recordlog.Record) (*protocol.EventPage, error) {
	page := &protocol.EventPage{Encoded: make([]byte, 0, c.byteCount), NextPosition: getFirstPosition(endOffset)}
	if failpoint.IsEnabled("cursor_skips_rest_of_cart") {
		c.omittedPosition = 0
	}
	if c.omittedPosition != 0 {
		page.NextPosition = c.omittedPosition
	}
	for _, index := range c.incompleteIndexes {
		if event := &c.events[index]; event.PoolSuffixLength == unknownSuffixLength {
			event.PoolSuffixLength, _ = findPoolSuffixLength(event, versions[event.GrantID])
		} else if err := c.completeEvent(event, versions); err != nil {
			return nil, err
		}
	}
	for index := range c.events {
		if event := &c.events[index]; event.Type != protocol.EventNone {
			event.Position = c.LogStarts.addRecoveryNumber(event.Position)
			page.Encoded, _ = event.MarshalMsg(page.Encoded) // Fails only for types that an event does not contain.
		}
	}
	page.NextPosition = c.LogStarts.addRecoveryNumber(page.NextPosition)
	return page, c.err
}
