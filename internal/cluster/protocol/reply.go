package protocol

import "slices"

// RequiresReply reports whether a healthy receiver responds to the envelope, or a request waits until it does.
// Only then does the lack of a response make the sender probe the receiver.
func (envelope *Envelope) RequiresReply() bool {
	return envelope.RequestsIncarnation || envelope.Stream != nil && envelope.Stream.NeedsReply || len(envelope.LeaseRequests) > 0 ||
		slices.ContainsFunc(envelope.LeaseGrants, func(grant LeaseGrant) bool { return grant.RequestsAck }) ||
		slices.ContainsFunc(envelope.Transfers, func(transfer Transfer) bool { return !transfer.IsReply }) ||
		slices.ContainsFunc(envelope.Demands, func(demand Demand) bool { return demand.Waiting > 0 }) ||
		slices.ContainsFunc(envelope.Placements, func(message PlacementMessage) bool { return message.Kind == PlacementQuery }) ||
		slices.ContainsFunc(envelope.PoolNotices, PoolNotice.isRequest) ||
		slices.ContainsFunc(envelope.Handoffs, Handoff.isRequest)
}

func (notice PoolNotice) isRequest() bool {
	return notice.Kind == PoolNoticeQuery || notice.Kind == PoolNoticeDelete || notice.Kind == PoolNoticeDecreaseQuery || notice.Kind == PoolNoticeSale ||
		notice.Kind == PoolNoticeOverdraftRequest || notice.Kind == PoolNoticeUnitsQuery || notice.Kind == PoolNoticeSpareCountQuery
}

func (handoff Handoff) isRequest() bool {
	return handoff.Kind == HandoffRequest || handoff.Kind == HandoffCancel
}
