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
	// expiryIndex ranks holds by the time in their rows.
	expiryIndex
	// linkIndex ranks links by pool.
	linkIndex
	// unfinishedIndex ranks by pool the pool rows and links that a leader must act on without a request.
	unfinishedIndex
)

// RankRow is the rowtable.RankFunc of a Store's rows.
func RankRow(key, value string) (ranks rowtable.Ranks) {
	switch {
	case strings.HasPrefix(key, holdRowPrefix):
		if expiresAtMillis, _, err := msgp.ReadInt64Bytes([]byte(value)); err == nil {
			ranks[expiryIndex] = rowtable.Rank{Value: expiresAtMillis, IsIndexed: true}
			return ranks
		}
	case strings.HasPrefix(key, retentionRowPrefix):
		if _, _, err := msgp.ReadInt64Bytes([]byte(value)); err == nil {
			return ranks
		}
	case strings.HasPrefix(key, childRowPrefix):
		if _, _, err := msgp.ReadBoolBytes([]byte(value)); err == nil {
			return ranks
		}
	case strings.HasPrefix(key, handoffTotalsRowPrefix):
		if _, err := new(HandoffTotals).UnmarshalMsg([]byte(value)); err == nil {
			return ranks
		}
	case strings.HasPrefix(key, poolRowPrefix):
		if row, err := decodePoolRow(value); err == nil {
			if row.IsLeased || row.IsDeleted && !row.isFinal() || row.NeedsOverdraft || row.needsUpgrade() {
				ranks[unfinishedIndex] = rankPool(getPoolName(key))
			}
			return ranks
		}
	case strings.HasPrefix(key, saleRowPrefix):
		if row, err := decodeSaleRow(value); err == nil {
			if row.isAnnouncing {
				ranks[unfinishedIndex] = rankPool(getPoolName(key))
			}
			return ranks
		}
	case strings.HasPrefix(key, linkRowPrefix) && len(key) >= len(linkRowPrefix)+peerKeySize:
		if row, err := decodeLinkRow(value); err == nil {
			if ranks[linkIndex] = rankPool(getPoolName(key)); !(&Link{row: row}).IsSettled() {
				ranks[unfinishedIndex] = ranks[linkIndex]
			}
			return ranks
		}
	}
	ranks[preloadIndex].IsIndexed = true
	return ranks
}

// rankPool groups the rows of a pool. Two pools can have the same rank.
func rankPool(name string) rowtable.Rank {
	return rowtable.Rank{Value: int64(xxhash.Sum64String(name)), IsIndexed: true}
}

// getPoolName takes the key of a pool row, a sale row or a link.
func getPoolName(key string) string {
	if strings.HasPrefix(key, linkRowPrefix) {
		return key[len(linkRowPrefix)+peerKeySize:]
	}
	return key[1:]
}

func decodePoolRow(value string) (row PoolRow, err error) {
	_, err = row.UnmarshalMsg([]byte(value))
	return row, err
}

func decodeLinkRow(value string) (row LinkRow, err error) {
	_, err = row.UnmarshalMsg([]byte(value))
	return row, err
}
