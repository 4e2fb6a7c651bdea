// Package orderstate decides whether a settlement's line or a shard's record has an order's state: see "Orders" in
// spec/settlement.md. It has no I/O, and both states must belong to the same request.
package orderstate

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/callframe"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// FirstVersion is that of a grant or a refusal as it was decided.
const FirstVersion = 1

// ErrDiverged means that no single history has both states, or that no version orders them.
var ErrDiverged = errors.New(`correct the line, or add "replace":true if it is right`)

// ShouldReplace reports whether listed must replace saved. isForced is the line's "replace".
func ShouldReplace(saved, listed *protocol.OrderState, isForced bool) (bool, error) {
	hasVersion := listed.Version > 0
	switch {
	case listed.Version > max(saved.Version, FirstVersion) && listed.Outcome == saved.Outcome:
		return true, nil
	case HasSameContent(saved, listed):
		return false, nil
	case isEndedHold(saved, listed) && (!hasVersion || listed.Version < saved.Version): // A repeat finds what the settlement has done to the hold.
		return false, nil
	case isForced:
		return true, nil
	case hasVersion && canFollow(listed, saved) && (listed.Version < saved.Version || saved.Version == 0 || saved.State == protocol.StateExpired):
		return false, nil
	case hasVersion && saved.State == protocol.StateExpired && listed.Outcome == protocol.OutcomeGranted:
		return true, nil // The hold has expired only in a history that lacked the acknowledged change.
	default:
		return false, fmt.Errorf("the line has %s, but the shard has %s; %w", Format(listed), Format(saved), ErrDiverged)
	}
}

// HasSameContent ignores the versions, and the expiry of a hold that has ended.
func HasSameContent(left, right *protocol.OrderState) bool {
	return left.Outcome == right.Outcome && left.State == right.State && slices.Equal(left.Items, right.Items) &&
		(left.State != protocol.StateHeld || left.ExpiresAtMillis == right.ExpiresAtMillis)
}

// isEndedHold reports whether saved is the hold of listed, after at most its expiry, its confirm or a later deadline.
func isEndedHold(saved, listed *protocol.OrderState) bool {
	return listed.State == protocol.StateHeld && canFollow(listed, saved) && saved.State != protocol.StateReleased &&
		slices.EqualFunc(saved.Items, listed.Items, func(left, right protocol.Item) bool {
			return left == right || saved.State == protocol.StateExpired && left.Pool == right.Pool && left.Quantity == right.Quantity
		})
}

// canFollow reports whether calls and an expiry can lead from earlier to later.
func canFollow(earlier, later *protocol.OrderState) bool {
	switch {
	case earlier.Outcome != later.Outcome:
		return false
	case earlier.State == protocol.StateHeld:
		if (later.State == protocol.StateHeld || later.State == protocol.StateExpired) && later.ExpiresAtMillis < earlier.ExpiresAtMillis {
			return false
		}
	case earlier.State == protocol.StateConfirmed:
		if later.State != protocol.StateConfirmed && later.State != protocol.StateReleased {
			return false
		}
	default:
		return HasSameContent(earlier, later)
	}
	return !slices.ContainsFunc(earlier.Items, func(item protocol.Item) bool {
		next := later.FindItem(item.Pool)
		return next.Quantity < item.Quantity || next.Quantity-next.Remaining < item.Quantity-item.Remaining
	})
}

// Format describes a state for an error, in the terms of a line.
func Format(state *protocol.OrderState) string {
	text := fmt.Appendf(nil, "version=%d outcome=%s", state.Version, callframe.OutcomeNames[state.Outcome])
	if state.Outcome == protocol.OutcomeGranted {
		text = fmt.Appendf(text, " state=%s", callframe.StateNames[state.State])
	}
	if state.State == protocol.StateHeld {
		text = fmt.Appendf(text, " expires_at=%s", time.UnixMilli(state.ExpiresAtMillis).UTC().Format(time.RFC3339Nano))
	}
	for _, item := range state.Items {
		text = fmt.Appendf(text, " (pool=%q quantity=%d remaining=%d)", item.Pool, item.Quantity, item.Remaining)
	}
	return string(text)
}
