package ledger

import (
	"fmt"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// The steps of "Counts" in spec/sold-out.md, on the link between a member and its broker.

// HasUnreportedCount reports, at a member, whether the broker lacks a report of its whole count.
func (link *Link) HasUnreportedCount() bool {
	return link.pool.GetCount() > 0 || link.row.ReportVersion == 0
}

// HasUnreportedUnits reports, at a member, whether the broker's EstimateMemberUnits is wrong without a report.
func (link *Link) HasUnreportedUnits() bool { return link.row.ExternalUnits != link.getExternalUnits() }

// ReportCount moves a part of a member's count, which may be 0, into flight. It is never undone.
func (link *Link) ReportCount(count int64) {
	if count < 0 || count > link.pool.GetCount() {
		panic(fmt.Sprintf("pool=%q: report of count=%d with only %d", link.pool.Name, count, link.pool.GetCount()))
	}
	row := link.editRow()
	row.ReportVersion++
	row.ReportedCount -= count
	row.ExternalUnits = link.getExternalUnits()
	if !failpoint.IsEnabled("member_keeps_reported_count") {
		link.pool.reportedCount -= count
	}
}

func (link *Link) getExternalUnits() int64 {
	pool := link.pool
	return pool.free + pool.row.Allocated + pool.row.CountOffset + pool.row.RetiredCount - pool.row.Limit - int64(link.row.Received-link.row.Sent)
}

// GetCountReport returns a member's report. Only the version of a broker's has a meaning.
func (link *Link) GetCountReport() protocol.CountReport {
	return protocol.CountReport{Version: link.row.ReportVersion, Total: -link.row.ReportedCount, ExternalUnits: link.row.ExternalUnits}
}

// MergeCountReport applies a member's report at its broker. Reports may be repeated and reordered.
func (link *Link) MergeCountReport(report protocol.CountReport) {
	if report.Version <= link.row.ReportVersion {
		return
	}
	row := link.editRow()
	link.pool.reportedCount += report.Total - row.ReportedCount
	row.ReportVersion, row.ConfirmedReportVersion = report.Version, report.Version
	row.ReportedCount, row.ExternalUnits = report.Total, report.ExternalUnits
}

// ConfirmCountReport applies the broker's echo at a member. An error means that the member has lost committed reports.
func (link *Link) ConfirmCountReport(version uint64) error {
	if version > link.row.ReportVersion {
		return fmt.Errorf("pool=%q: the broker has reportVersion=%d, but this shard has only %d", link.pool.Name, version, link.row.ReportVersion)
	}
	if version > link.row.ConfirmedReportVersion {
		link.editRow().ConfirmedReportVersion = version
	}
	return nil
}

// IsCountSettled reports whether no count report is in flight.
func (link *Link) IsCountSettled() bool {
	return link.row.ReportVersion == link.row.ConfirmedReportVersion
}

// EstimateMemberUnits returns, at a broker, the units that a member holds, is being sent, or has granted without a report.
func (link *Link) EstimateMemberUnits() int64 {
	return max(0, int64(link.row.Sent-link.row.Received)+link.row.ExternalUnits-link.row.ReportedCount)
}

// IsMemberEmpty reports, at a broker, whether a member has neither units nor a count, and will report any that it gets.
func (link *Link) IsMemberEmpty() bool {
	return link.row.ReportVersion > 0 && link.EstimateMemberUnits() == 0
}
