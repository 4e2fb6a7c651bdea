// Package ledger is a shard's durable state: pool counters, transfer totals and id outcomes. Its
// methods are the steps of spec/conservation.md, and they panic rather than break a guard. It holds
// no policy: callers decide when a step is taken.
package ledger

import (
	"encoding/binary"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

// Store is the open batch of a replicated log. Writes are copied, and commit atomically per batch.
type Store interface {
	// GetRows returns the committed rows, indexed by RankRow. The table changes as batches commit.
	GetRows() *rowtable.Table
	PutRow(key string, value []byte)
	DeleteRow(key string)
	PutRecord(key string, value []byte)
	GetRecord(key string) (value []byte, found bool, err error)
}

// Ledger is a leader's working copy of a shard. It runs ahead of the committed log, so nothing read
// from it may be revealed before the open batch commits.
type Ledger struct {
	store        Store
	identity     Identity
	incarnations map[topology.ShardID]uint64
	rows         *rowtable.Table
	// pools holds those that were used in this term.
	pools map[string]*Pool
	// holds lacks the holds that were popped.
	holds holdQueue
	// poppedHolds has, by id, the row keys that were popped and not yet removed. A deletion can leave an id several rows.
	poppedHolds    map[string][]string
	poppedRowCount int
	// unfinishedRows is what remains of a copy of unfinishedIndex.
	unfinishedRows rowtable.Index
	results        resultTable
	watermarks     callWatermarks
	loadedHandoffs []LoadedHandoff
	leaseHolders   []topology.ShardID
	// cartReleases is by grant id.
	cartReleases map[string]*CartReleaseRow
	// childRows holds the values that this term has written, by parent and child.
	childRows map[string]map[string]bool
	deletions DeletionRow
	sweep     holdSweep
	// oldestPurge caches the value of the first retention row, or is "".
	oldestPurge  string
	dirtyPools   []*Pool
	changes      poolChanges
	dirtyCartIDs []string
	buffer       []byte
	recordBuffer []byte
	itemBuffer   []Item
	wallMillis   int64
	clock        ClockRow
	isClockDirty bool
	// assumedSale is nil until it is read.
	assumedSale *AssumedSaleRecord
}

// Load opens a store's committed rows. Its cost does not depend on the number of pools or holds.
func Load(store Store) (*Ledger, error) {
	rows := store.GetRows()
	ledger := &Ledger{
		store: store, incarnations: map[topology.ShardID]uint64{}, rows: rows, pools: map[string]*Pool{},
		poppedHolds: map[string][]string{}, cartReleases: map[string]*CartReleaseRow{}, childRows: map[string]map[string]bool{},
		holds: loadHoldQueue(rows), unfinishedRows: rows.GetIndex(unfinishedIndex).Clone(),
		watermarks: callWatermarks{byNode: map[topology.NodeID][]uint64{}},
	}
	var firstErr error
	for key := range rows.GetIndex(preloadIndex).RangeKeys(0) {
		value, _ := rows.Get(key)
		if err := ledger.loadRow(key, []byte(value)); err != nil && firstErr == nil {
			firstErr = fmt.Errorf("decode row key=%q: %w", key, err)
		}
	}
	if version := ledger.identity.FormatVersion; version > formatVersion {
		return nil, fmt.Errorf("ledger has formatVersion=%d, but this build reads up to %d", version, formatVersion)
	}
	return ledger, firstErr
}

func (ledger *Ledger) loadRow(key string, value []byte) (err error) {
	switch prefix, suffix := key[:1], key[1:]; prefix {
	case identityRowPrefix:
		_, err = ledger.identity.UnmarshalMsg(value)
	case incarnationRowPrefix:
		ledger.incarnations[decodePeer(suffix)], _, err = msgp.ReadUint64Bytes(value)
	case poolRowPrefix, linkRowPrefix, holdRowPrefix, saleRowPrefix, retentionRowPrefix, handoffTotalsRowPrefix, childRowPrefix:
		err = fmt.Errorf("value=%x is malformed", value) // Valid ones are not in preloadIndex.
	case handoffRowPrefix:
		loaded := LoadedHandoff{GrantID: suffix}
		_, err = loaded.Row.UnmarshalMsg(value)
		ledger.loadedHandoffs = append(ledger.loadedHandoffs, loaded)
	case cartReleaseRowPrefix:
		ledger.cartReleases[suffix] = &CartReleaseRow{}
		_, err = ledger.cartReleases[suffix].UnmarshalMsg(value)
	case holderRowPrefix:
		ledger.leaseHolders = append(ledger.leaseHolders, decodePeer(suffix))
	case clockRowPrefix:
		_, err = ledger.clock.UnmarshalMsg(value)
	case deletionRowPrefix:
		_, err = ledger.deletions.UnmarshalMsg(value)
	case watermarkRowPrefix:
		err = ledger.watermarks.loadRow(suffix, value)
	case resultRowPrefix:
		var row ResultRow
		_, err = row.UnmarshalMsg(value)
		ledger.results.addRow(&row)
	default:
		err = fmt.Errorf("prefix=%q is unknown", prefix)
	}
	return err
}

// HasUnflushedRows reports whether Flush would write anything.
func (ledger *Ledger) HasUnflushedRows() bool {
	return len(ledger.dirtyPools)+len(ledger.dirtyCartIDs)+len(ledger.watermarks.dirtyNodes) > 0 || ledger.isClockDirty
}

// Flush writes each changed pool, link and cart release to the open batch, once. It must precede every proposal,
// so that a record and its effect on the counters commit together.
func (ledger *Ledger) Flush() {
	if ledger.identity.FormatVersion < formatVersion && ledger.HasUnflushedRows() {
		ledger.SetIdentity(ledger.identity) // An earlier build would drop the fields that it does not know.
	}
	for _, pool := range ledger.dirtyPools {
		if pool.isRowDirty {
			ledger.store.PutRow(pool.rowKey, ledger.encode(&pool.row))
		}
		for _, link := range pool.dirtyLinks {
			ledger.store.PutRow(link.getRowKey(), ledger.encode(&link.row))
			link.isDirty = false
		}
		pool.dirtyLinks, pool.isDirty, pool.isRowDirty = pool.dirtyLinks[:0], false, false
		ledger.RecordChange(pool.Name)
	}
	ledger.dirtyPools = ledger.dirtyPools[:0]
	ledger.flushCartReleases()
	ledger.flushCallWatermarks()
	ledger.flushClock()
}

// GetIdentity returns the shard's identity. Its Incarnation is 0 in a new shard.
func (ledger *Ledger) GetIdentity() Identity { return ledger.identity }

// SetIdentity replaces the shard's identity.
func (ledger *Ledger) SetIdentity(identity Identity) {
	identity.FormatVersion = formatVersion
	ledger.identity = identity
	ledger.store.PutRow(identityRowPrefix, ledger.encode(&identity))
}

// RecordIncarnation saves the first incarnation seen for a peer, and returns the saved one.
func (ledger *Ledger) RecordIncarnation(peer topology.ShardID, incarnation uint64) uint64 {
	if recorded, found := ledger.incarnations[peer]; found {
		return recorded
	}
	ledger.incarnations[peer] = incarnation
	ledger.store.PutRow(incarnationRowPrefix+encodePeer(peer), msgp.AppendUint64(nil, incarnation))
	return incarnation
}

// HasIncarnation reports whether an incarnation of peer is recorded.
func (ledger *Ledger) HasIncarnation(peer topology.ShardID) bool {
	_, found := ledger.incarnations[peer]
	return found
}

// encode returns bytes that are valid until the next call.
func (ledger *Ledger) encode(value msgp.Marshaler) []byte {
	ledger.buffer, _ = value.MarshalMsg(ledger.buffer[:0]) // Fails only for types that are not used here.
	return ledger.buffer
}

const peerKeySize = 4

func encodePeer(peer topology.ShardID) string {
	return string(binary.BigEndian.AppendUint32(nil, uint32(peer)))
}

func decodePeer(key string) topology.ShardID {
	return topology.ShardID(binary.BigEndian.Uint32([]byte(key[:peerKeySize])))
}
