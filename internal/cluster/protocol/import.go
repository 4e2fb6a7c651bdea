package protocol

import (
	"slices"
)

//go:generate go tool msgp -file import.go -io=false -tests=false
//msgp:vartuple Import OrderState OperationID ImportResult OperatorGrant
//msgp:replace Operation with:uint8
//msgp:replace Outcome with:uint8
//msgp:replace State with:uint8
//msgp:limit arrays:1048576

// The messages of "Import" in spec/settlement.md.

// OperatorIDLabel follows the shard in the id of a grant that holds units for the operator.
const OperatorIDLabel = "assumed-sold-"

// HoldAction is what an Import does to a grant that is a hold afterwards.
type HoldAction uint8

// Hold actions.
const (
	HoldExpireIfDue HoldAction = iota
	HoldExpire
	HoldConfirm
)

// Import is what a frozen shard must know of one id or pool. A repeat changes nothing.
type Import struct {
	// Request is a grant, an adjustment, a mint or a creation. With only an ID, it names an id that the shard has.
	Request Request
	// State is set for a grant and an adjustment. An adjustment's has only the Outcome.
	State        *OrderState
	OperationIDs []OperationID
	// IsForced lets State replace a record that contradicts it.
	IsForced   bool
	HoldAction HoldAction
	// Lineages lists each named pool that has a parent, followed by its ancestors. The shard may know none of them.
	Lineages [][]string
	// DeletedPools get their tombstones first.
	DeletedPools []string
	// OmitsParents is set for a grant to the operator, which takes no units of its pool's ancestors.
	OmitsParents bool
	// ListedOperatorItems are the units of the operator's lost grants that have their own lines, and whose reference is Request.ID.
	ListedOperatorItems []Item
	// AssumesSold, without an ID, keeps off sale all units that the shard's present grants return from now on.
	AssumesSold bool
	// IsCheck only compares Request with the record, at a shard that accepts no import for the id.
	IsCheck bool
}

// OrderState is the state of an id at one version.
type OrderState struct {
	// Version is 0 if it is unknown.
	Version uint64
	Outcome Outcome
	State   State
	// Items has the own units of each pool that a grant and its amendments have named, in ascending order.
	Items []Item
	// Chosen is what the grant request of a choice has got.
	Chosen Item
	// IsAmended makes a grant of one pool show a list of items.
	IsAmended bool
	// ExpiresAtMillis is required for a hold.
	ExpiresAtMillis int64
	// RefusedPool is the pool that the response to a sold-out request has named.
	RefusedPool string
}

// FindItem returns no units for a pool that the order has not named.
func (state *OrderState) FindItem(pool string) Item {
	if index := slices.IndexFunc(state.Items, func(item Item) bool { return item.Pool == pool }); index >= 0 {
		return state.Items[index]
	}
	return Item{Pool: pool}
}

// OperationID names an acknowledged release, extension or amendment.
type OperationID struct {
	// Operation is 0 if it can be any of the three.
	Operation Operation
	ID        string
	// Pool replaces ID for the release of a whole item without an id.
	Pool string
}

// ImportResult describes the effect of an Import.
type ImportResult struct {
	// Conflict, unless it is empty, says why the import contradicts the shard's record. Nothing has changed.
	Conflict string
	// RecordPools accompanies the Conflict of another request. They are the pools of the record, whose deletion would end it.
	RecordPools []string
	// IsChanged says that the records lacked a part of the import, and IsCreated that they lacked the id.
	IsChanged, IsCreated bool
	// Items has, for each pool, the change of RetiredUnits as Quantity, and the units of the id as Remaining.
	Items []Item
	// HeldUntilMillis is the expiry of a hold before its HoldAction, or 0.
	HeldUntilMillis int64
	// IsOverdue says that HeldUntilMillis has passed on the shard's wall clock, and by RecoveryRequest.EarliestWallMillis.
	IsOverdue bool
	// Claim and ClaimedAfterRecovery are those of a raise, as in Response.
	Claim, ClaimedAfterRecovery uint32
	// OperatorGrants have taken units that the import keeps off sale after an assumed sale.
	OperatorGrants []OperatorGrant
}

// OperatorGrant is a grant whose id has OperatorIDLabel.
type OperatorGrant struct {
	ID, Pool string
	Quantity int64
}
