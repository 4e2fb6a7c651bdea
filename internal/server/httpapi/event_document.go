package httpapi

import (
	"crypto/sha256"
	"encoding/base64"
	"time"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func convertEvent(eventID string, event *protocol.Event) api.Event {
	converted := api.Event{
		EventID: eventID, ChangeID: makeChangeID(event), Type: event.Type.String(), Time: time.UnixMilli(event.TimeMillis).UTC(),
		Pool: event.Pool, Quantity: event.Quantity, GrantID: event.GrantID, ID: event.ChangeID, Reference: event.Reference, Channel: event.Channel, Parent: event.Parent,
		ExpiresAt: convertOptionalTime(event.ExpiresAtMillis), OpensAt: convertOptionalTime(event.Sale.OpensAtMillis), Version: event.Version,
	}
	if event.PreviousState != protocol.StateNone || event.Type == protocol.EventGranted || event.Type == protocol.EventHeld {
		converted.PreviousState = stateNames[event.PreviousState]
	}
	if event.Type == protocol.EventScheduled && event.Sale.LastCall != nil {
		converted.Windows = convertWindows(event.Sale.GetWindows())
	}
	return converted
}

// convertOptionalTime returns the zero Time for 0.
func convertOptionalTime(unixMillis int64) time.Time {
	if unixMillis == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMillis).UTC()
}

// makeChangeID hashes what makes the event's call idempotent. It thus needs no storage, and survives a settlement's import.
func makeChangeID(event *protocol.Event) string {
	parts := [...]string{event.GrantID, event.ItemPool, event.ChangeID}
	if event.GrantID == "" {
		parts[1] = event.Pool
	}
	if call := event.Sale.LastCall; call != nil {
		parts[2] = string(call.IDHash[:])
	}
	key := append(make([]byte, 0, 128), byte(event.Type))
	for _, part := range parts {
		key = append(append(key, part...), 0)
	}
	hash := sha256.Sum256(key)
	return base64.RawURLEncoding.EncodeToString(hash[:15])
}
