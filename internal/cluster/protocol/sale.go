package protocol

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

//go:generate go tool msgp -file sale.go -io=false -tests=false
//msgp:vartuple Sale SaleCall SaleStatus Window
//msgp:replace topology.ShardID with:uint32
//msgp:limit arrays:1048576

// MaxSaleCalls bounds the open and close calls of a pool, since a notice carries all of them. It spares those that change the state.
const MaxSaleCalls = 1000

// MaxCallsBeforeReopening bounds those too, and keeps a notice below MaxPacketBytes. An open pool can be closed regardless.
const MaxCallsBeforeReopening = 20_000

// MaxSiteWeight is the largest relative share of a site.
const MaxSiteWeight = 1_000_000

// MaxCallsBeforePlacement is the number of a pool's calls from which a placement is refused, so that placements cannot prevent an opening.
const MaxCallsBeforePlacement = MaxSaleCalls / 2

// Sale says when a pool is open, and where its rights are placed: see spec/opening.md. It is immutable, and stored on disk. A nil Sale is always open.
type Sale struct {
	// OpensAtMillis is Unix time, or 0. It applies only while there are no Calls.
	OpensAtMillis int64
	// Calls has one element per id, in the order of CompareSaleCalls.
	Calls []SaleCall
	// RefusedIDHashes are those of the calls that got CodePoolNotFound before the creation. The list never changes after it.
	RefusedIDHashes [][16]byte
	// Ancestors starts with the parent, and never changes: see spec/orders.md.
	Ancestors []string
}

// GetAncestors accepts a nil Sale.
func (sale *Sale) GetAncestors() []string {
	if sale == nil {
		return nil
	}
	return sale.Ancestors
}

// GetParent returns the first of ancestors, or "".
func GetParent(ancestors []string) string {
	if len(ancestors) == 0 {
		return ""
	}
	return ancestors[0]
}

// SaleCall is an open, close, schedule or placement call. Its stamp is TimeMillis and Shard.
type SaleCall struct {
	IDHash [16]byte
	// TimeMillis is the wall clock of Shard, or later if Shard knew of a later call.
	TimeMillis int64
	Shard      topology.ShardID
	IsOpen     bool
	// IsApplied is set once every shard is known to have the call.
	IsApplied bool
	// IsPlacement marks a call that neither opens nor closes. Its SiteWeights are by site index, and empty for automatic placement.
	IsPlacement bool
	SiteWeights []int64
	// ID is kept only while the call decides when the pool is open, for its event.
	ID string
	// IsSchedule marks a call that opens the pool only in its Windows.
	IsSchedule bool
	Windows    []Window
}

// Window is an interval of Unix time in which Channel, or every channel if that is "", can buy. A time of 0 is unbounded.
type Window struct {
	Channel                       string
	OpensAtMillis, ClosesAtMillis int64
}

// MakeSaleCall returns the parameters of a request, without an id or a stamp.
func MakeSaleCall(request *Request) SaleCall {
	weights := request.Query.SiteWeights
	for len(weights) > 0 && weights[len(weights)-1] == 0 { // A repeat must be equal after a site is added.
		weights = weights[:len(weights)-1]
	}
	return SaleCall{
		IsOpen: request.Operation == OperationOpenPool, IsPlacement: request.Operation == OperationPlacePool, SiteWeights: slices.Clone(weights),
		IsSchedule: request.Operation == OperationSchedulePool, Windows: request.Query.Windows,
	}
}

// IsClose reports whether the call closes the pool for every channel.
func (call *SaleCall) IsClose() bool { return !call.IsOpen && !call.IsSchedule && !call.IsPlacement }

// HasSameParameters ignores the ids and the stamps.
func (call *SaleCall) HasSameParameters(other SaleCall) bool {
	return call.IsOpen == other.IsOpen && call.IsPlacement == other.IsPlacement && slices.Equal(call.SiteWeights, other.SiteWeights) &&
		call.IsSchedule == other.IsSchedule && slices.Equal(call.Windows, other.Windows)
}

// CompareSaleCalls orders calls by their stamps.
func CompareSaleCalls(left, right SaleCall) int {
	return cmp.Or(cmp.Compare(left.TimeMillis, right.TimeMillis), cmp.Compare(left.Shard, right.Shard), bytes.Compare(left.IDHash[:], right.IDHash[:]))
}

// HasStamp reports whether the sale has the id of call with the same stamp. It accepts a nil Sale.
func (sale *Sale) HasStamp(call SaleCall) (found bool) {
	if sale != nil {
		_, found = slices.BinarySearchFunc(sale.Calls, call, CompareSaleCalls)
	}
	return found
}

// AreSaleCallsEqual need not compare the parameters, since a shard stamps an id once.
func AreSaleCallsEqual(left, right SaleCall) bool {
	return CompareSaleCalls(left, right) == 0 && left.IsApplied == right.IsApplied
}

// SaleStatus is the part of a Sale that is in force.
type SaleStatus struct {
	OpensAtMillis int64
	LastCall      *SaleCall
}

// GetStatus accepts a nil Sale.
func (sale *Sale) GetStatus() SaleStatus {
	if sale == nil {
		return SaleStatus{}
	}
	if call := sale.findLastCall(false); call != nil {
		return SaleStatus{LastCall: call}
	}
	return SaleStatus{OpensAtMillis: sale.OpensAtMillis}
}

// FindPlacement returns the placement call that is in force, or nil. It accepts a nil Sale.
func (sale *Sale) FindPlacement() *SaleCall {
	if sale == nil {
		return nil
	}
	return sale.findLastCall(true)
}

// GetPlacement is FindPlacement with the zero value instead of nil.
func (sale *Sale) GetPlacement() SaleCall { return *cmp.Or(sale.FindPlacement(), &SaleCall{}) }

// SelectLaterCall returns the call with the higher stamp. Either may be nil.
func SelectLaterCall(left, right *SaleCall) *SaleCall {
	if left == nil || right != nil && CompareSaleCalls(*right, *left) > 0 {
		return right
	}
	return left
}

// ListCallsInForce returns the last open or close call and the last placement call, in the order of their stamps.
func (sale *Sale) ListCallsInForce() (calls []SaleCall) {
	for _, call := range []*SaleCall{sale.findLastCall(false), sale.findLastCall(true)} {
		if call != nil {
			calls = append(calls, *call)
		}
	}
	slices.SortFunc(calls, CompareSaleCalls)
	return calls
}

// DropSupersededIDs bounds the size of a Sale that is not shared yet.
func (sale *Sale) DropSupersededIDs() {
	lastCall := sale.findLastCall(false)
	for index := range sale.Calls {
		if call := &sale.Calls[index]; call != lastCall {
			call.ID = ""
		}
	}
}

func (sale *Sale) findLastCall(isPlacement bool) *SaleCall {
	for index := len(sale.Calls) - 1; index >= 0; index-- {
		if sale.Calls[index].IsPlacement == isPlacement {
			return &sale.Calls[index]
		}
	}
	return nil
}

// HasSameCause reports whether both statuses come from one call, whatever its stamps, or from one opens_at.
func (status SaleStatus) HasSameCause(other SaleStatus) bool {
	if status.LastCall == nil || other.LastCall == nil {
		return status == other
	}
	return status.LastCall.IDHash == other.LastCall.IDHash && status.LastCall.HasSameParameters(*other.LastCall)
}

// GetEventType returns the type of the event that puts the status in force after the creation.
func (status SaleStatus) GetEventType() EventType {
	switch {
	case status.LastCall == nil || status.LastCall.IsSchedule:
		return EventScheduled
	case status.LastCall.IsOpen:
		return EventOpened
	default:
		return EventClosed
	}
}

// Merge returns the newer of two shards' statuses.
func (status SaleStatus) Merge(other SaleStatus) SaleStatus {
	if call := SelectLaterCall(status.LastCall, other.LastCall); call != nil {
		return SaleStatus{LastCall: call}
	}
	return SaleStatus{OpensAtMillis: max(status.OpensAtMillis, other.OpensAtMillis)}
}

// IsSaleCall reports whether the operation opens, closes, schedules or places a pool.
func (operation Operation) IsSaleCall() bool {
	return operation == OperationOpenPool || operation == OperationClosePool || operation == OperationPlacePool || operation == OperationSchedulePool
}
