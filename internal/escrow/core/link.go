package core

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/stream"
)

// link is one pool's state for one peer. It implements stream.Link.
type link struct {
	stream.Cursor
	pool    *Pool
	session *stream.Session
	// totals is nil until the ledger has the link.
	totals *ledger.Link
	// in is the peer's last record, and out this shard's.
	in, out   linkState
	committed committedTotals
	// prefetchUnits is asked for by the next record alone.
	prefetchUnits int64
	// answeredSent is the peer's last total that has had a receipt, if hasAnswered is set.
	answeredSent uint64
	hasAnswered  bool
	// owesReceipt is set while committed has totals that no record has had.
	owesReceipt bool
	hasView     bool
	// isSource is set if the pool's last advance would ask the peer for units. isBroker is set if the peer is its site's broker.
	isSource, isBroker bool
	// needsSnapshot is set while commitQueue.changedLinks has the link, and owesDetails until a snapshot has the details.
	needsSnapshot, owesDetails bool
}

// linkState is the part of a record that stands.
type linkState struct {
	query  protocol.LinkQuery
	demand protocol.LinkDemand
	report protocol.LinkReport
}

func needsLease(report *protocol.LinkReport) bool { return report.HasFloor || report.IsExact }

func countChange(previous, current bool) int32 {
	switch {
	case previous == current:
		return 0
	case current:
		return 1
	default:
		return -1
	}
}

func (link *link) queueRecord() { link.session.QueueLink(link) }

func (link *link) setQuery(query protocol.LinkQuery) {
	if query != link.out.query {
		link.session.Usage.Queries += countChange(link.out.query.Units > 0, query.Units > 0)
		link.out.query = query
		link.queueRecord()
	}
}

func (link *link) setDemand(demand protocol.LinkDemand) {
	if demand != link.out.demand {
		link.out.demand = demand
		link.queueRecord()
	}
}

// setReport is the only place that changes a published floor.
func (link *link) setReport(report protocol.LinkReport) {
	previous, pool := link.out.report, link.pool
	if report == previous {
		return
	}
	link.session.Usage.Reports += countChange(needsLease(&previous), needsLease(&report))
	pool.proof.publishedCount += countChange(previous.HasFloor, report.HasFloor)
	// A peer that has withdrawn its query ignores a report without a lease.
	if link.out.report = report; needsLease(&previous) || link.in.query.Units > 0 {
		link.queueRecord()
	}
	if previous.HasFloor && (!report.HasFloor || report.Scope != previous.Scope || report.Floor < previous.Floor) {
		pool.proof.loweredRound = link.session.LowerFloor(previous.Scope)
	}
}

// setView is the only place that changes a floor that the shard holds.
func (link *link) setView(view linkState) {
	previous, usage := &link.in, &link.session.Usage
	usage.PeerQueries += countChange(previous.query.Units > 0, view.query.Units > 0)
	usage.PeerReports += countChange(needsLease(&previous.report), needsLease(&view.report))
	if previous.report.HasFloor && (!view.report.HasFloor || view.report.Scope != previous.report.Scope || view.report.Floor < previous.report.Floor) {
		link.pool.proof.invalidate()
	}
	link.in = view
}

// getTransferred returns the totals of the open batch.
func (link *link) getTransferred() (sent, received uint64) {
	if link.totals == nil {
		return 0, 0
	}
	return link.totals.GetTransferred()
}

// AppendRecord implements stream.Link.
func (link *link) AppendRecord(buffer []byte) []byte {
	pool := link.pool
	record := protocol.LinkRecord{Pool: msgp.UnsafeBytes(pool.name), Query: link.out.query, Demand: link.out.demand, Report: link.out.report}
	if link.fillTotals(&record); record.Report.AnsweredUnits == 0 || !record.Report.IsExact && record.Report.Scope != protocol.ScopePool {
		record.Report.Balance = link.getBalance(pool.getOwnUnits(), pool.stock.memberUnits)
	}
	if record.NewDemandUnits = link.takeNewDemand(); link.prefetchUnits > 0 {
		record.Prefetch, link.prefetchUnits = link.makePrefetch(), 0
	}
	buffer, _ = record.MarshalMsg(buffer) // It fails only for types that a record lacks.
	return buffer
}

// getBalance returns protocol.LinkReport.Balance, except for ScopePool.
func (link *link) getBalance(ownUnits, memberUnits int64) int64 {
	sent, received := link.getTransferred()
	if !link.session.IsLocal {
		ownUnits += memberUnits
	}
	return ownUnits + int64(sent-received)
}

// getPeerUnits returns the free units of the peer's scope, with those in flight on this link.
func (link *link) getPeerUnits() int64 {
	if link.in.report.Scope == protocol.ScopePool && link.in.report.AnsweredUnits > 0 {
		return link.in.report.Balance
	}
	sent, received := link.getTransferred()
	if !link.hasView && !link.session.IsLocal {
		return link.pool.account.GetCreatedLimit() / int64(len(link.pool.core.Cluster.Sites))
	}
	return min(max(0, link.in.report.Balance+int64(sent-received)), protocol.MaxUnits)
}

// receiveRecord returns an error if the peer has totals that this shard has lost.
func (link *link) receiveRecord(record *protocol.LinkRecord) error {
	pool, core := link.pool, link.pool.core
	if pool.touch(); pool.account.IsDeleted() && !failpoint.IsEnabled("deleted_pool_is_reported") {
		if record.Query.Units > 0 || record.Totals.NeedsReceipt || record.Totals.NeedsDetails {
			core.Host.ReportDeleted(pool, link.session.Peer)
		}
		return nil
	}
	lackedAccount := link.in.query.LacksAccount
	link.hasView = true
	link.setView(linkState{record.Query, record.Demand, record.Report})
	if record.Demand.MinUnits > 0 {
		core.ranks.ObserveRank(core.now, record.Demand.Rank)
	}
	if err := link.mergeTotals(record); err != nil {
		return err
	}
	if record.Query.LacksAccount && !lackedAccount && pool.account != nil {
		link.announceTotals()
	}
	if record.NewDemandUnits > 0 {
		pool.recordMemberDemand(min(record.NewDemandUnits, protocol.MaxUnits))
	}
	if record.Prefetch.RecentUnits > 0 {
		link.servePrefetch(&record.Prefetch)
	}
	return nil
}

// HasState implements stream.Link.
func (link *link) HasState() bool {
	return link.out.query.Units > 0 || link.out.report.AnsweredUnits > 0 || link.out.report.HasFloor ||
		link.totals != nil && (link.totals.GetUnconfirmed() > 0 || link.needsDetails())
}

// ClearView implements stream.Link.
func (link *link) ClearView() {
	if link.hasAnswered = false; link.in.query.Units > 0 || link.in.report.AnsweredUnits > 0 || link.in.report.HasFloor {
		link.setView(linkState{report: protocol.LinkReport{Balance: link.getHintBalance()}})
		link.pool.touch()
	}
}

// getHintBalance returns what may be kept of a cleared view.
func (link *link) getHintBalance() int64 {
	if link.in.report.Scope == protocol.ScopePool {
		return 0
	}
	return link.in.report.Balance
}

// HandleSessionChange implements stream.Link.
func (link *link) HandleSessionChange() {
	if link.in.report.HasFloor && !failpoint.IsEnabled("floor_outlives_lease") {
		link.pool.proof.invalidate()
	}
	if link.in.query.Units > 0 || link.out.query.Units > 0 || needsLease(&link.in.report) {
		link.pool.touch()
	}
}

// getPeerQuery returns none from a peer that has fallen silent.
func (link *link) getPeerQuery() protocol.LinkQuery {
	// Only a session inside a site limits its lease to those on which a bound depends.
	if scope := link.in.query.Scope; !link.session.IsHeard || scope > protocol.ScopePool || link.session.IsLocal == (scope == protocol.ScopeSite) {
		return protocol.LinkQuery{}
	}
	return link.in.query
}

func (link *link) isInUse() bool {
	return link.needsSnapshot || link.getPeerQuery().Units > 0 || link.HasState()
}

func (link *link) tryRemove() bool {
	isRemoved := link.session.TryRemoveLink(link)
	if isRemoved {
		link.setView(linkState{})
	}
	return isRemoved
}
