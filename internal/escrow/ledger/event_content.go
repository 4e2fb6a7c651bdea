package ledger

import (
	"strings"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// What an event has beyond its record's header is in the body, so a grant's record stores nothing twice.

// unknownSuffixLength marks the event of an item whose record is from a release that saved no suffix length.
const unknownSuffixLength = -1

// putItemEvent saves the event of one item of a cart, apart from the cart's record.
func (ledger *Ledger) putItemEvent(id string, record *Record, cause change) {
	summary := *record
	summary.Items, summary.Version = nil, record.getVersionAfterReturn(cause.eventType)
	ledger.buffer, _ = summary.MarshalMsg(ledger.buffer[:0]) // Fails only for types that a Record does not contain.
	ledger.buffer = msgp.AppendInt(ledger.buffer, record.getPoolSuffixLength(cause.pool))
	prefix := itemEventRecordPrefix
	if record.getOrder().Return != nil {
		prefix = partEventRecordPrefix
	}
	ledger.putDependentRecord(prefix+id, &Record{Pool: cause.pool}, cause, ledger.buffer)
}

// SaveCreationEvent must be called at the origin, like the other methods that save a lifecycle event.
func (pool *Pool) SaveCreationEvent() {
	var status protocol.SaleStatus
	if sale := pool.GetSale(); sale != nil {
		status.OpensAtMillis = sale.OpensAtMillis
	}
	pool.putLifecycleEvent(protocol.EventCreated, pool.row.CreatedLimit, status)
	pool.SaveSaleEvent(status)
}

// SaveSaleEvent saves an event unless the same call as in previous is still in force.
func (pool *Pool) SaveSaleEvent(previous protocol.SaleStatus) {
	if status := pool.GetSale().GetStatus(); !status.HasSameCause(previous) {
		pool.putLifecycleEvent(status.GetEventType(), 0, status)
	}
}

// SaveDeletionEvent must precede the Purge of a deleted pool. It does nothing after that.
func (pool *Pool) SaveDeletionEvent() {
	if !pool.row.IsPurged {
		pool.hasOnlyTombstone = false // A reader could miss this event.
		pool.putLifecycleEvent(protocol.EventDeleted, 0, protocol.SaleStatus{})
	}
}

func (pool *Pool) putLifecycleEvent(eventType protocol.EventType, units int64, status protocol.SaleStatus) {
	cause := change{eventType: eventType, pool: pool.Name, units: units}
	body := pool.ledger.encode(&status)
	if eventType == protocol.EventCreated {
		body = append(body, protocol.GetParent(pool.GetAncestors())...)
	}
	pool.ledger.putDependentRecord(lifecycleRecordPrefix+pool.Name, &Record{Pool: pool.Name}, cause, body)
}

// decodeEventContent completes an event from the key and the body of its record. For the event of a grant, it also sets grant.
func decodeEventContent(event *protocol.Event, grant *Record, key []byte, header *recordHeader, body []byte) (err error) {
	switch {
	case event.Type.IsLifecycle():
		body, err = event.Sale.UnmarshalMsg(body)
		if event.Parent = string(body); event.Sale.LastCall != nil {
			event.ChangeID = event.Sale.LastCall.ID
		}
	case event.Type != protocol.EventAdjusted && event.Type != protocol.EventPurged:
		event.GrantID = strings.TrimLeft(string(key), itemEventRecordPrefix+partEventRecordPrefix)
		event.ChangeID, event.ItemPool, _ = strings.Cut(event.ChangeID, "\x00") // See GetReleaseID.
		if isOutcomeKey(key) {
			err = grant.decode(header, body)
		} else if body, err = grant.UnmarshalMsg(body); len(body) == 0 {
			event.PoolSuffixLength = unknownSuffixLength
		} else if err == nil { // See putItemEvent.
			event.PoolSuffixLength, _, err = msgp.ReadIntBytes(body)
		}
		grant.describeGrant(event)
		event.Version = grant.Version
	}
	return err
}

// getPoolSuffixLength returns the Event.PoolSuffixLength of a cart's event. As in Describe, an ancestor counts only if a request named it.
func (record *Record) getPoolSuffixLength(pool string) int {
	commonPrefix := pool
	for index, item := range record.Items {
		for record.getOwnQuantity(index) > 0 && !strings.HasPrefix(item.Pool, commonPrefix) {
			commonPrefix = commonPrefix[:len(commonPrefix)-1]
		}
	}
	return len(pool) - len(commonPrefix)
}

// describeGrant takes the version of the record that event wrote. For a release, cancel or expiry, the previous one does too.
func (record *Record) describeGrant(event *protocol.Event) {
	event.Reference, event.Channel = record.Reference, record.Channel
	switch {
	case event.Type == protocol.EventGranted || event.Type == protocol.EventHeld:
		event.ExpiresAtMillis = record.ExpiresAtMillis
	case event.Type == protocol.EventConfirmed:
		event.PreviousState = protocol.StateHeld
	case record.TTLMillis > 0 && record.ConfirmedUnits == 0:
		event.PreviousState, event.ExpiresAtMillis = protocol.StateHeld, record.GetExpiryMillis()
	default:
		event.PreviousState = protocol.StateConfirmed
	}
}
