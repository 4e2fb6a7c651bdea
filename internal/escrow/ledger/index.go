package ledger

import (
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

// Every replica keeps these indexes as it applies rows, so that a new leader need not read the rows of
// pools and holds. They exist only in memory. journal/failover-with-large-state.md has the alternatives.
const (
	// preloadIndex has the rows that Load decodes: the kinds whose number is bounded, and invalid rows.
	preloadIndex = iota
	// expiryIndex ranks the holds of earlier releases by the time in their rows.
	expiryIndex
	// linkIndex ranks links by pool.
	linkIndex
	// unfinishedIndex ranks by pool the pool rows and links that a leader must act on without a request.
	unfinishedIndex
	// placedChildIndex ranks by hashAncestors the sale rows that have a parent and weights.
	placedChildIndex
)

// RankRow is the rowtable.RankFunc of a Store's rows.
func RankRow(key, value string) rowtable.Rank {
	switch {
	case isOrderedHold(key):
		return rowtable.Rank{}
	case strings.HasPrefix(key, holdRowPrefix):
		if expiresAtMillis, _, err := decodeHoldRow(key, value); err == nil {
			return rowtable.Rank{Value: expiresAtMillis, Indexes: 1 << expiryIndex}
		}
	case strings.HasPrefix(key, retentionRowPrefix):
		if _, _, err := msgp.ReadInt64Bytes([]byte(value)); err == nil {
			return rowtable.Rank{}
		}
	case strings.HasPrefix(key, childRowPrefix):
		if _, _, err := msgp.ReadBoolBytes([]byte(value)); err == nil {
			return rowtable.Rank{}
		}
	case strings.HasPrefix(key, handoffTotalsRowPrefix):
		if _, err := new(HandoffTotals).UnmarshalMsg([]byte(value)); err == nil {
			return rowtable.Rank{}
		}
	case strings.HasPrefix(key, poolRowPrefix):
		if row, err := decodePoolRow(value); err == nil {
			return rankPoolRow(key, 0, row.IsLeased || row.IsDeleted && !row.isFinal() || row.NeedsOverdraft || row.needsUpgrade() ||
				!row.IsDeleted && (row.RestoreUnits > 0 || row.HasCallRounds))
		}
	case strings.HasPrefix(key, saleRowPrefix):
		if row, err := decodeSaleRow(value); err == nil {
			rank := rankPoolRow(key, 0, row.isAnnouncing)
			if len(row.sale.Ancestors) > 0 && len(row.sale.GetPlacement().SiteWeights) > 0 { // unfinishedIndex accepts any order.
				rank.Value, rank.Indexes = hashAncestors(row.sale.Ancestors), rank.Indexes|1<<placedChildIndex
			}
			return rank
		}
	case strings.HasPrefix(key, linkRowPrefix) && len(key) >= len(linkRowPrefix)+peerKeySize:
		if row, err := decodeLinkRow(value); err == nil {
			return rankPoolRow(key, 1<<linkIndex, !(&Link{row: row}).IsSettled())
		}
	}
	return rowtable.Rank{Indexes: 1 << preloadIndex}
}

func rankPoolRow(key string, indexes rowtable.IndexSet, isUnfinished bool) rowtable.Rank {
	if isUnfinished {
		indexes |= 1 << unfinishedIndex
	}
	return rowtable.Rank{Value: hashPoolName(getPoolName(key)), Indexes: indexes}
}

// hashPoolName groups the rows of a pool in an index. Two pools can have the same rank.
func hashPoolName(name string) int64 { return int64(xxhash.Sum64String(name)) }

// parentHashMask selects the bits of hashAncestors that depend on the parent. The others depend on the last ancestor.
const parentHashMask = 1<<32 - 1

// hashAncestors makes the descendants of any pool adjacent in an index, since there are only three levels.
func hashAncestors(ancestors []string) int64 {
	return hashPoolName(ancestors[len(ancestors)-1])&^parentHashMask | hashPoolName(ancestors[0])&parentHashMask
}

// getPoolName takes the key of a pool row, a sale row or a link.
func getPoolName(key string) string {
	if strings.HasPrefix(key, linkRowPrefix) {
		return key[len(linkRowPrefix)+peerKeySize:]
	}
	return key[1:]
}

func decodePoolRow(value string) (row PoolRow, err error) {
	_, err = row.UnmarshalMsg(msgp.UnsafeBytes(value))
	return row, err
}

func decodeLinkRow(value string) (row LinkRow, err error) {
	_, err = row.UnmarshalMsg(msgp.UnsafeBytes(value))
	return row, err
}
