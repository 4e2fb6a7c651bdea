// Package ledger is a shard's durable state: pool counters, transfer totals and id outcomes. Its
// methods are the steps of spec/conservation.md, and they panic rather than break a guard. It holds
// no policy: callers decide when a step is taken.
package ledger

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/deadline"
	"github.com/escrowd/escrowd/internal/topology"
)

// Store is the open batch of a replicated log. Writes are copied, and commit atomically per batch.
type Store interface {
	RangeRows(visit func(key string, value []byte))
	PutRow(key string, value []byte)
	DeleteRow(key string)
	PutRecord(key string, value []byte)
	GetRecord(key string) (value []byte, found bool, err error)
}

// Ledger is a leader's working copy of a shard. It runs ahead of the committed log, so nothing read
// from it may be revealed before the open batch commits.
type Ledger struct {
	store    Store
	identity Identity
	pins     map[topology.ShardID]uint64
	pools    map[string]*Pool
	// sortedPools is rebuilt on demand when it is shorter than pools. Pools are never removed.
	sortedPools []*Pool
	// holds orders unconfirmed grants by expiry, as time since the Unix epoch.
	holds          deadline.Queue[string]
	answers        answerTable
	loadedHandoffs []LoadedHandoff
	dirtyPools     []*Pool
	buffer         []byte
}

// Load decodes the committed rows of a store.
func Load(store Store) (*Ledger, error) {
	ledger := &Ledger{store: store, pins: map[topology.ShardID]uint64{}, pools: map[string]*Pool{}}
	var firstErr error
	store.RangeRows(func(key string, value []byte) {
		if err := ledger.loadRow(key, value); err != nil && firstErr == nil {
			firstErr = fmt.Errorf("decode row key=%q: %w", key, err)
		}
	})
	if version := ledger.identity.FormatVersion; version > formatVersion {
		return nil, fmt.Errorf("ledger has formatVersion=%d, but this build reads up to %d", version, formatVersion)
	}
	return ledger, firstErr
}

func (ledger *Ledger) loadRow(key string, value []byte) (err error) {
	switch prefix, suffix := key[:1], key[1:]; prefix {
	case identityRowPrefix:
		_, err = ledger.identity.UnmarshalMsg(value)
	case pinRowPrefix:
		ledger.pins[decodePeer(suffix)], _, err = msgp.ReadUint64Bytes(value)
	case poolRowPrefix:
		pool := ledger.getOrAddPool(suffix)
		if value, err = pool.row.UnmarshalMsg(value); err == nil && len(value) > 0 {
			_, err = pool.soleHolder.UnmarshalMsg(value)
		}
		pool.free += pool.row.Limit - pool.row.Allocated
	case linkRowPrefix:
		pool := ledger.getOrAddPool(suffix[peerKeySize:])
		link := pool.addLink(decodePeer(suffix))
		_, err = link.row.UnmarshalMsg(value)
		pool.free += int64(link.row.Received - link.row.Sent)
	case handoffRowPrefix:
		loaded := LoadedHandoff{GrantID: suffix}
		_, err = loaded.Row.UnmarshalMsg(value)
		ledger.loadedHandoffs = append(ledger.loadedHandoffs, loaded)
	case holdRowPrefix:
		var expiresAtMillis int64
		expiresAtMillis, _, err = msgp.ReadInt64Bytes(value)
		ledger.holds.Set(suffix, time.Duration(expiresAtMillis)*time.Millisecond)
	case answerRowPrefix:
		var row AnswerRow
		_, err = row.UnmarshalMsg(value)
		ledger.answers.addRow(&row)
	default:
		err = fmt.Errorf("prefix=%q is unknown", prefix)
	}
	return err
}

// HasUnflushedRows reports whether Flush would write anything.
func (ledger *Ledger) HasUnflushedRows() bool { return len(ledger.dirtyPools) > 0 }

// Flush writes each changed pool and link to the open batch, once. It must precede every proposal,
// so that a record and its effect on the counters commit together.
func (ledger *Ledger) Flush() {
	for _, pool := range ledger.dirtyPools {
		value := ledger.encode(&pool.row)
		if pool.soleHolder != (SoleHolder{}) {
			value, _ = pool.soleHolder.MarshalMsg(value) // Integers cannot fail.
		}
		ledger.store.PutRow(pool.rowKey, value)
		for _, link := range pool.dirtyLinks {
			ledger.store.PutRow(linkRowPrefix+encodePeer(link.Peer)+pool.Name, ledger.encode(&link.row))
			link.isDirty = false
		}
		pool.dirtyLinks, pool.isDirty = pool.dirtyLinks[:0], false
	}
	ledger.dirtyPools = ledger.dirtyPools[:0]
}

// GetIdentity returns the shard's identity. Its Incarnation is 0 in a new shard.
func (ledger *Ledger) GetIdentity() Identity { return ledger.identity }

// SetIdentity replaces the shard's identity.
func (ledger *Ledger) SetIdentity(identity Identity) {
	identity.FormatVersion = formatVersion
	ledger.identity = identity
	ledger.store.PutRow(identityRowPrefix, ledger.encode(&identity))
}

// PinIncarnation saves the first incarnation seen for a peer, and returns the saved one.
func (ledger *Ledger) PinIncarnation(peer topology.ShardID, incarnation uint64) uint64 {
	if pinned, found := ledger.pins[peer]; found {
		return pinned
	}
	ledger.pins[peer] = incarnation
	ledger.store.PutRow(pinRowPrefix+encodePeer(peer), msgp.AppendUint64(nil, incarnation))
	return incarnation
}

// GetPool returns the shard's part of a pool, or nil if it has never had one.
func (ledger *Ledger) GetPool(name string) *Pool { return ledger.pools[name] }

// AddPool starts the shard's part of a pool with no units.
func (ledger *Ledger) AddPool(name string, createdLimit int64) *Pool {
	pool := ledger.getOrAddPool(name)
	pool.editRow().CreatedLimit = createdLimit
	return pool
}

// ListPools returns every pool, sorted by name. The caller must not modify the slice.
func (ledger *Ledger) ListPools() []*Pool {
	if len(ledger.sortedPools) != len(ledger.pools) {
		ledger.sortedPools = slices.SortedFunc(maps.Values(ledger.pools), comparePools)
	}
	return ledger.sortedPools
}

func (ledger *Ledger) getOrAddPool(name string) *Pool {
	pool := ledger.pools[name]
	if pool == nil {
		rowKey := poolRowPrefix + name
		pool = &Pool{Name: rowKey[len(poolRowPrefix):], rowKey: rowKey, ledger: ledger}
		ledger.pools[pool.Name] = pool
	}
	return pool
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
