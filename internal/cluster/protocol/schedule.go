package protocol

import "slices"

// Limits of schedules. MaxPoolWindows counts all of a pool's calls, since a notice carries them.
const (
	MaxScheduleWindows = 16
	MaxPoolWindows     = 1000
	MaxChannelLength   = 64
)

// IsOpen reports whether a grant request of channel may be decided. See "Schedules" in spec/opening.md.
func (status SaleStatus) IsOpen(channel string, wallMillis int64) bool {
	call := status.LastCall
	if call == nil {
		return status.OpensAtMillis <= wallMillis
	}
	return call.IsOpen || slices.ContainsFunc(call.Windows, func(window Window) bool {
		return (window.Channel == "" || window.Channel == channel) && window.OpensAtMillis <= wallMillis && (window.ClosesAtMillis == 0 || wallMillis < window.ClosesAtMillis)
	})
}

// GetWindows returns nil unless a schedule call is in force.
func (status SaleStatus) GetWindows() []Window {
	if status.LastCall == nil {
		return nil
	}
	return status.LastCall.Windows
}

// FindNextClosing returns the first end of a window after wallMillis.
func (status SaleStatus) FindNextClosing(wallMillis int64) (closesAtMillis int64, found bool) {
	for _, window := range status.GetWindows() {
		if window.ClosesAtMillis > wallMillis && (!found || window.ClosesAtMillis < closesAtMillis) {
			closesAtMillis, found = window.ClosesAtMillis, true
		}
	}
	return closesAtMillis, found
}

// HasRoomFor accepts a nil Sale. An open or a close fits unless one is in force, and so does a return to automatic placement.
func (sale *Sale) HasRoomFor(call *SaleCall) bool {
	switch {
	case sale == nil:
		return true
	case call.IsPlacement:
		return len(sale.Calls) < MaxCallsBeforePlacement || len(call.SiteWeights) == 0 && len(sale.GetPlacement().SiteWeights) > 0
	case call.IsSchedule:
		windowCount := len(call.Windows)
		for index := range sale.Calls {
			windowCount += len(sale.Calls[index].Windows)
		}
		return len(sale.Calls) < MaxCallsBeforeReopening && windowCount <= MaxPoolWindows
	case call.IsOpen:
		return len(sale.Calls) < MaxSaleCalls || len(sale.Calls) < MaxCallsBeforeReopening && sale.GetStatus().GetEventType() != EventOpened
	default:
		return len(sale.Calls) < MaxSaleCalls || sale.GetStatus().GetEventType() != EventClosed
	}
}
