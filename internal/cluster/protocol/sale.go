package protocol

import (
	"bytes"
	"cmp"
	"math"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

//go:generate go tool msgp -file sale.go -io=false -tests=false
//msgp:vartuple Sale SaleCall SaleStatus
//msgp:replace topology.ShardID with:uint32
//msgp:limit arrays:1048576

// MaxSaleCalls bounds the open and close calls of a pool, since a notice carries all of them. An open pool can be closed regardless.
const MaxSaleCalls = 1000

// Sale says when a pool is open: see spec/opening.md. It is immutable, and stored on disk. A nil Sale is always open.
type Sale struct {
	// OpensAtMillis is Unix time, or 0. It applies only while there are no Calls.
	OpensAtMillis int64
	// Calls has one element per id, in the order of CompareSaleCalls.
	Calls []SaleCall
	// RefusedIDHashes are those of the calls that got CodePoolNotFound before the creation. The list never changes after it.
	RefusedIDHashes [][16]byte
}

// SaleCall is an open or close call. Its stamp is TimeMillis and Shard.
type SaleCall struct {
	IDHash [16]byte
	// TimeMillis is the wall clock of Shard, or later if Shard knew of a later call.
	TimeMillis int64
	Shard      topology.ShardID
	IsOpen     bool
	// IsApplied is set once every shard is known to have the call.
	IsApplied bool
}

// CompareSaleCalls orders calls by their stamps.
func CompareSaleCalls(left, right SaleCall) int {
	return cmp.Or(cmp.Compare(left.TimeMillis, right.TimeMillis), cmp.Compare(left.Shard, right.Shard), bytes.Compare(left.IDHash[:], right.IDHash[:]))
}

// SaleStatus is the part of a Sale that is in force.
type SaleStatus struct {
	OpensAtMillis int64
	LastCall      *SaleCall
}

// GetStatus accepts a nil Sale.
func (sale *Sale) GetStatus() SaleStatus {
	switch {
	case sale == nil:
		return SaleStatus{}
	case len(sale.Calls) == 0:
		return SaleStatus{OpensAtMillis: sale.OpensAtMillis}
	default:
		return SaleStatus{LastCall: &sale.Calls[len(sale.Calls)-1]}
	}
}

// GetClosedUntilMillis returns the Unix time from which the pool is open.
func (status SaleStatus) GetClosedUntilMillis() int64 {
	if status.LastCall != nil && !status.LastCall.IsOpen {
		return math.MaxInt64
	}
	return status.OpensAtMillis
}

// Merge returns the newer of two shards' statuses.
func (status SaleStatus) Merge(other SaleStatus) SaleStatus {
	switch {
	case status.LastCall == nil && other.LastCall == nil:
		return SaleStatus{OpensAtMillis: max(status.OpensAtMillis, other.OpensAtMillis)}
	case status.LastCall == nil || other.LastCall != nil && CompareSaleCalls(*other.LastCall, *status.LastCall) > 0:
		return other
	default:
		return status
	}
}

// IsSaleCall reports whether the operation opens or closes a pool.
func (operation Operation) IsSaleCall() bool {
	return operation == OperationOpenPool || operation == OperationClosePool
}
