package ledger

import (
	"fmt"
	"math"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Link is the transfer history of one pool between this shard and one peer.
type Link struct {
	Peer topology.ShardID
	// ConfirmedAt is the monotonic time at which the peer last confirmed units in this term, or 0. It is not stored.
	ConfirmedAt time.Duration
	pool        *Pool
	row         LinkRow
	isDirty     bool
}

// GetLinks returns the pool's links. The caller must not modify the slice.
func (pool *Pool) GetLinks() []*Link {
	if pool == nil {
		return nil
	}
	return pool.links
}

// GetTotals returns the totals with a peer, which are zero if there is no link.
func (pool *Pool) GetTotals(peer topology.ShardID) LinkRow {
	if link := pool.FindLink(peer); link != nil {
		return link.row
	}
	return LinkRow{}
}

// OpenLink returns the link with a peer, and saves a new one if there is none.
func (pool *Pool) OpenLink(peer topology.ShardID) *Link {
	link := pool.FindLink(peer)
	if link == nil {
		link = pool.addLink(peer)
		link.editRow()
	}
	return link
}

// FindLink returns the link with a peer, or nil.
func (pool *Pool) FindLink(peer topology.ShardID) *Link {
	for _, link := range pool.GetLinks() {
		if link.Peer == peer {
			return link
		}
	}
	return nil
}

func (pool *Pool) addLink(peer topology.ShardID) *Link {
	link := &Link{Peer: peer, pool: pool}
	pool.links = append(pool.links, link)
	return link
}

// GetRow returns the durable totals.
func (link *Link) GetRow() LinkRow { return link.row }

// GetUnconfirmed returns the units that were sent and are not known to have arrived.
func (link *Link) GetUnconfirmed() int64 { return int64(link.row.Sent - link.row.Confirmed) }

// GetTransferred returns LinkRow.Sent and LinkRow.Received.
func (link *Link) GetTransferred() (sent, received uint64) { return link.row.Sent, link.row.Received }

// GetOwed returns LinkRow.Owed.
func (link *Link) GetOwed() int64 { return link.row.Owed }

// IsConfirmed reports whether the peer is known to have received an earlier or the current LinkRow.Sent.
func (link *Link) IsConfirmed(sent uint64) bool { return int64(sent-link.row.Confirmed) <= 0 }

// AwaitsPeer reports whether the peer has yet to confirm the link or the limit, or to collect its part.
func (link *Link) AwaitsPeer() bool {
	return !link.row.IsEstablished || link.row.Owed != 0 || !link.IsLimitSettled()
}

// IsSettled reports whether the peer has nothing left to confirm or to collect.
func (link *Link) IsSettled() bool {
	return !link.AwaitsPeer() && link.GetUnconfirmed() == 0 && link.IsCountSettled()
}

// Debit moves free units into flight. It is never undone.
func (link *Link) Debit(units int64) {
	link.pool.addFree(-units)
	link.editRow().Sent += uint64(units)
}

// SetOwed replaces the units set aside for the peer.
func (link *Link) SetOwed(units int64) { link.editRow().Owed = units }

// Merge applies the totals that the peer announced, and returns the units credited. It is
// idempotent and commutative. An error means that this shard has lost committed debits, or that the totals are invalid.
func (link *Link) Merge(peerSent, peerReceived uint64) (credited int64, err error) {
	if int64(peerReceived-link.row.Sent) > 0 {
		return 0, fmt.Errorf("pool=%q: the peer has received=%d, but this shard has only sent=%d",
			link.pool.Name, peerReceived, link.row.Sent)
	}
	if int64(peerSent-link.row.Received) > math.MaxInt64-link.pool.free {
		return 0, fmt.Errorf("pool=%q: the peer has sent=%d after received=%d, which overflows free=%d", link.pool.Name, peerSent, link.row.Received, link.pool.free)
	}
	if !link.row.IsEstablished {
		link.editRow().IsEstablished = true
	}
	if int64(peerReceived-link.row.Confirmed) > 0 {
		link.editRow().Confirmed = peerReceived
	}
	if credited = max(0, int64(peerSent-link.row.Received)); credited > 0 {
		link.pool.addFree(credited)
		if !failpoint.IsEnabled("duplicate_transfer_credited") {
			link.editRow().Received = peerSent
		}
	}
	return credited, nil
}

func (link *Link) editRow() *LinkRow {
	if !link.isDirty {
		link.isDirty = true
		link.pool.dirtyLinks = append(link.pool.dirtyLinks, link)
		link.pool.markDirty()
	}
	return &link.row
}

func (link *Link) getRowKey() string { return linkRowPrefix + encodePeer(link.Peer) + link.pool.Name }
