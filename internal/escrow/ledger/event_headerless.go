package ledger

import (
	"slices"
	"strings"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// Records of formats 1 to 5 hold states, and no changes. Their events follow from those states.

// maxLookupsPerPage bounds the index lookups that a page needs on the event loop.
const maxLookupsPerPage = 256

func (c *EventCollector) addHeaderlessRecord(offset int64, key string, body []byte) (err error) {
	event := protocol.Event{Position: getFirstPosition(offset), GrantID: key}
	var lookupKeys []string
	switch ids, isRelease := strings.CutPrefix(key, releaseRecordPrefix); {
	case isRelease:
		var release ReleaseRecord
		if _, err = release.UnmarshalMsg(body); release.Released > 0 {
			event.GrantID, event.ChangeID, _ = strings.Cut(ids, "\x00")
			event.Type, event.Quantity, lookupKeys = protocol.EventReleased, release.Released, []string{event.GrantID}
		}
	case isOutcomeKey(key) && len(body) > 0:
		var record Record
		if _, err = record.UnmarshalMsg(body); record.Outcome == protocol.OutcomeGranted && !c.freed.findPool([]byte(record.Pool)).isFreed {
			lookupKeys = record.inferEvent(key, &event)
			if !record.IsAdjustment {
				record.describeGrant(&event)
			}
		}
	}
	if event.Type != protocol.EventNone && c.addEvent(&event) && lookupKeys != nil {
		c.lookupKeys, c.incompleteIndexes = append(c.lookupKeys, lookupKeys...), append(c.incompleteIndexes, len(c.events)-1)
	}
	return err
}

// inferEvent describes the change, if any, for which this version of a granted id's record was written.
func (record *Record) inferEvent(id string, event *protocol.Event) (lookupKeys []string) {
	event.Pool, event.Quantity = record.Pool, record.Quantity
	switch isUnchanged := record.Remaining == record.Quantity && record.ConfirmedUnits == 0; {
	case record.IsAdjustment:
		if event.Type, event.GrantID, event.ChangeID = protocol.EventAdjusted, "", id; record.Quantity > 0 {
			return []string{id, unclaimRecordPrefix + id}
		}
	case isUnchanged && record.TTLMillis == 0:
		event.Type = protocol.EventGranted
	case isUnchanged:
		event.Type, event.TimeMillis = protocol.EventHeld, record.ExpiresAtMillis-record.TTLMillis
	case record.TTLMillis > 0 && record.Remaining > 0 && record.Remaining == record.ConfirmedUnits:
		event.Type, event.Quantity = protocol.EventConfirmed, record.Remaining
	case record.IsCancelled:
		event.Type = protocol.EventCancelled
		return []string{id}
	case record.State == protocol.StateExpired && !record.HasCancelResult:
		event.Type, event.TimeMillis = protocol.EventExpired, record.ExpiresAtMillis
		return []string{id}
	}
	return nil
}

// completeEvent clears the type of an event that turns out to be none.
func (c *EventCollector) completeEvent(event *protocol.Event, versions map[string][]recordlog.Record) (err error) {
	offset := GetEventOffset(event.Position)
	if event.Type == protocol.EventAdjusted {
		// Only the id's latest claim can have been applied, and only the origin knows whether it was.
		if claims := versions[event.ChangeID]; len(claims) == 0 || claims[0].Offset != offset {
			event.Type = protocol.EventNone
		} else if counts := versions[unclaimRecordPrefix+event.ChangeID]; len(counts) > 0 {
			event.Claim, _, err = msgp.ReadUint32Bytes(counts[0].Value)
		}
		event.IsUnverified = true
		return err
	}
	// A cancel or an expiry needs the version before it. Any version of the same grant names the pool of a release.
	grants := versions[event.GrantID]
	index := slices.IndexFunc(grants, func(version recordlog.Record) bool { return version.Offset < offset })
	isPrevious := index >= 0
	if event.Type == protocol.EventReleased && !isPrevious {
		index = len(grants) - 1
	}
	var grant Record
	if index >= 0 {
		if grant, err = decodeVersion(grants[index]); err != nil {
			return err
		}
	}
	switch event.Pool = grant.GetFirstItem().Pool; {
	case !grant.PredatesHeaders || c.freed.findPool([]byte(event.Pool)).isFreed:
		event.Type = protocol.EventNone // The id has been forgotten, and perhaps used again.
	case event.Type != protocol.EventReleased:
		event.Quantity = grant.Remaining
	case isPrevious || grant.TTLMillis == 0 || grant.ConfirmedUnits == 0:
		grant.describeGrant(event)
	}
	return nil
}

func decodeVersion(version recordlog.Record) (record Record, err error) {
	header, body, err := splitRecord(version.Value)
	if err == nil {
		err = record.decode(&header, body)
	}
	return record, err
}

// IsHeaderlessIncrease reports whether the versions of GetIncreaseKey show a raise that was applied without an event.
func IsHeaderlessIncrease(versions []recordlog.Record) bool {
	return len(versions) > 0 && len(versions[0].Value) == 0
}
