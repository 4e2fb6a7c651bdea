package core

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/floor"
)

// The cumulative totals of spec/conservation.md travel in records, once they have committed.

// committedTotals is what a link's records may say about the ledger.
type committedTotals struct {
	sent, received uint64
	// details is nil unless the peer may lack them.
	details *protocol.LinkDetails
	isSet   bool
	// areDetailsSent is set once a record has had details.
	areDetailsSent bool
}

// commitQueue holds what waits for a batch of the log.
type commitQueue struct {
	changedLinks []*link
	waiting      fifo[uncommitted]
	receipts     fifo[delayedReceipt]
}

// receiptDelay is short, because a transfer without a receipt postpones the 503 beside an unreachable shard.
const receiptDelay = 100 * time.Millisecond

type delayedReceipt struct {
	dueAt time.Duration
	link  *link
}

// uncommitted is a link's totals, or else a pool whose count has risen.
type uncommitted struct {
	batch  uint64
	link   *link
	totals committedTotals
	pool   *Pool
}

// announceTotals sends the link's totals once all writes of this event have committed.
func (link *link) announceTotals() {
	if commits := &link.pool.core.commits; !link.needsSnapshot {
		link.needsSnapshot, commits.changedLinks = true, append(commits.changedLinks, link)
	}
}

func (commits *commitQueue) takeSnapshots(log floor.Batches) {
	if len(commits.changedLinks) == 0 {
		return
	}
	batch := log.GetWriteBatch()
	if failpoint.IsEnabled("totals_before_commit") {
		batch = 0
	}
	for _, link := range commits.changedLinks {
		if link.needsSnapshot = false; !link.pool.account.IsDeleted() {
			commits.waiting.push(uncommitted{batch: batch, link: link, totals: link.makeSnapshot()})
		}
	}
	commits.changedLinks = commits.changedLinks[:0]
}

func (commits *commitQueue) publishCommitted(committedBatch uint64) {
	for commits.waiting.getLength() > 0 && commits.waiting.getFirst().batch <= committedBatch {
		switch first := commits.waiting.pop(); {
		case first.pool != nil:
			first.pool.proof.awaitedBatch = 0
			first.pool.touch()
		case !first.link.pool.account.IsDeleted():
			if previous := &first.link.committed; first.totals.details == nil && first.link.mayLackDetails() {
				first.totals.details = previous.details
			}
			first.link.publishTotals(first.totals)
		}
	}
}

// publishTotals lets a mere receipt wait for the link's next record.
func (link *link) publishTotals(totals committedTotals) {
	core, isReceipt := link.pool.core, totals.details == nil && totals.sent == link.committed.sent && !link.pool.isDistributing
	if link.committed = totals; !isReceipt {
		link.queueRecord()
	} else if !link.owesReceipt {
		link.owesReceipt = true
		core.commits.receipts.push(delayedReceipt{deadline.AlignUp(core.now+receiptDelay, timerResolution), link})
	}
}

func (commits *commitQueue) getNextDeadline() time.Duration {
	if commits.receipts.getLength() == 0 {
		return deadline.Never
	}
	return commits.receipts.getFirst().dueAt
}

func (commits *commitQueue) sendDueReceipts(now time.Duration) {
	for commits.getNextDeadline() <= now {
		if link := commits.receipts.pop().link; link.owesReceipt && link.totals != nil {
			link.queueRecord()
		}
	}
}

func (link *link) makeSnapshot() committedTotals {
	account, snapshot := link.pool.account, committedTotals{isSet: link.totals != nil}
	snapshot.sent, snapshot.received = link.getTransferred()
	sale := account.GetSaleForPeer(link.session.Peer)
	if link.in.query.LacksAccount {
		sale = account.GetSale()
	}
	if sale != nil || link.in.query.LacksAccount || link.owesDetails || link.needsDetails() {
		snapshot.details = &protocol.LinkDetails{Sale: sale}
		if link.owesDetails = false; link.totals != nil {
			snapshot.details.Limit = link.totals.GetLimitReport()
		}
	}
	return snapshot
}

// needsDetails reports whether only the peer's details can settle the link.
func (link *link) needsDetails() bool {
	return link.totals != nil && link.totals.AwaitsPeer()
}

// mayLackDetails reports whether the peer may not have the committed details.
func (link *link) mayLackDetails() bool {
	return link.committed.details != nil && (!link.committed.areDetailsSent || !link.session.WasDelivered(link) ||
		link.needsDetails() || link.pool.account.GetSaleForPeer(link.session.Peer) != nil && link.totals != nil)
}

func (link *link) fillTotals(record *protocol.LinkRecord) {
	committed := &link.committed
	if !link.mayLackDetails() {
		committed.details = nil
	}
	record.Details, committed.areDetailsSent, link.owesReceipt = committed.details, true, false
	record.Totals = protocol.LinkTotals{IsSet: committed.isSet, CreatedLimit: link.pool.account.GetCreatedLimit(), Sent: committed.sent, Received: committed.received}
	if committed.isSet {
		record.Totals.NeedsReceipt, record.Totals.NeedsDetails = !link.totals.IsConfirmed(committed.sent), link.needsDetails() && committed.details != nil
	}
	link.session.SetAwaited(link, record.Totals.NeedsReceipt || record.Totals.NeedsDetails)
}

// openTotals saves the link if it is new. The pool must have an account.
func (link *link) openTotals() *link {
	if link.totals == nil {
		link.totals = link.pool.account.OpenLink(link.session.Peer)
	}
	return link
}

// mergeTotals returns an error if the peer has totals that this shard has lost.
func (link *link) mergeTotals(record *protocol.LinkRecord) error {
	pool, totals := link.pool, &record.Totals
	if record.Details != nil {
		pool.core.Host.OpenAccount(pool, totals.CreatedLimit, record.Details.Sale)
	} else if totals.IsSet && totals.CreatedLimit != pool.account.GetCreatedLimit() || totals.IsSet && pool.account == nil {
		pool.core.Host.OpenAccount(pool, totals.CreatedLimit, nil)
	}
	if !totals.IsSet {
		return nil
	}
	_, received := link.openTotals().getTransferred()
	neededDetails, limitVersion := link.needsDetails(), pool.account.GetRow().LimitVersion
	credited, err := link.totals.Merge(totals.Sent, totals.Received)
	if err == nil && record.Details != nil {
		err = link.totals.MergeLimitReport(&record.Details.Limit)
	}
	if err != nil {
		return err
	}
	if pool.account.GetRow().LimitVersion != limitVersion {
		pool.AnnounceChanges()
	}
	link.owesDetails = link.owesDetails || totals.NeedsDetails
	if totals.NeedsDetails || totals.NeedsReceipt && (!link.hasAnswered || link.answeredSent != totals.Sent) || link.needsDetails() && !neededDetails {
		link.hasAnswered, link.answeredSent = true, totals.Sent
		link.announceTotals()
	}
	if credited > 0 {
		pool.account.CreditedAt = pool.core.now
		link.recordRefill()
		pool.addNewUnits()
	}
	if link.payOwedUnits(); received == 0 && credited > 0 && link.session.Peer == pool.origin && pool.IsBroker() {
		pool.spreadInSite(credited)
	}
	if link.totals.IsConfirmed(link.committed.sent) && !link.needsDetails() {
		link.session.SetAwaited(link, false)
	}
	if pool.isDistributing {
		pool.core.Host.ReviewPool(pool)
	}
	return nil
}

// sendUnits debits up to units for the peer, and returns how many. They leave when the debit has committed.
func (link *link) sendUnits(units int64) (sentUnits int64) {
	pool := link.pool
	// Units sent to a peer that can speak but not hear would be lost to everyone until it can.
	if units = min(units, pool.getAvailableUnits()); units <= 0 || !pool.core.Detector.IsReachable(link.session.Peer) {
		return 0
	}
	link.openTotals().totals.Debit(units)
	link.announceTotals()
	pool.core.Counters.Transfers++
	pool.touch()
	return units
}
