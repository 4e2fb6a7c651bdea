// Package protocol defines the requests that shards execute and the messages that nodes exchange.
package protocol

import (
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

//go:generate go tool msgp -file request.go -io=false -tests=false
//msgp:vartuple Request GrantScope Query Response Report Grant PoolCounters LinkCounters
//msgp:vartuple AuditSum LinkBalance ShardUnits Cart Item Routing
//msgp:replace topology.ShardID with:uint32
//msgp:limit arrays:16777216

// MaxUnits is the largest limit or quantity: the largest integer that JSON clients read exactly.
const MaxUnits = 1<<53 - 1

// Operation selects what a Request does.
type Operation uint8

// Operations. Their numbers are stored on disk. The comment lists the Request fields that each one reads.
const (
	OperationGrant         Operation = 1  // ID, Pool and Quantity or else Cart, TTLMillis (0 for no hold)
	OperationGetGrant      Operation = 2  // ID
	OperationConfirm       Operation = 3  // ID
	OperationRelease       Operation = 4  // ID, ReleaseID ("" is the implicit id), Pool ("" for all), Quantity (0 for all)
	OperationCancel        Operation = 5  // ID, IfHeld
	OperationAdjust        Operation = 6  // ID, Pool, Quantity (the signed delta)
	OperationCreatePool    Operation = 7  // Pool, Quantity (the limit), Query.SiteWeights, Query.OpensAtMillis and Query.Ancestors (optional)
	OperationDeletePool    Operation = 8  // Pool, Query.Force, Query.DeletionKey, Query.Rejection
	OperationReadPools     Operation = 9  // Query.Shard, Query.Pools, Query.Cursor, Query.IncludeLinks
	OperationListGrants    Operation = 10 // Query.Shard, Pool, Query.Cursor
	OperationReadSite      Operation = 11 // Query.Shard, and Query.Since or Query.AuditID with their parameters; executed by the shard's node
	OperationIncreaseLimit Operation = 12 // Internal second step of a raise: ID, Pool, Quantity, Query.Claim.
	OperationHandoff       Operation = 13 // Internal to a shard: another shard's release.
	OperationExpire        Operation = 14 // Internal to a shard: ID.
	OperationUnclaim       Operation = 15 // Internal third step of a raise that the origin rejected: ID, Query.Claim, Query.ClaimCallID, Query.Rejection.
	OperationExtend        Operation = 17 // ID, ReleaseID (the id of the extension), TTLMillis
	OperationAmend         Operation = 18 // ID, ReleaseID (the id of the amendment), Cart
	OperationOpenPool      Operation = 20 // Pool, Query.Shard, Query.SaleCallID
	OperationClosePool     Operation = 21 // Pool, Query.Shard, Query.SaleCallID
	OperationPlacePool     Operation = 22 // Pool, Query.Shard, Query.SaleCallID, Query.SiteWeights (empty for automatic placement)
	OperationSchedulePool  Operation = 23 // Pool, Query.Shard, Query.SaleCallID, Query.Windows
	OperationRegisterChild Operation = 26 // Internal first step of a child's creation: Pool, Query.Ancestors.
	OperationRejectChild   Operation = 27 // Internal third step, if the pool has another parent: Pool, Query.Ancestors.
	OperationReadEvents    Operation = 30 // Query.Shard, Query.Position, Query.PageSize; executed by the shard's node
	OperationVerifyRaise   Operation = 31 // ID, Pool, Query.Claim of an unverified Event; executed by the origin's node
	OperationReadChanges   Operation = 35 // Query.Shard, Query.Since

	OperationRecoverShard Operation = 40 // Query.Shard, Query.Recovery
	OperationRecoverNode  Operation = 41 // Query.Recovery; executed by the node that takes the request
)

// Request is one validated operation. Executing it again is always safe.
type Request struct {
	Operation Operation
	ID        string
	Pool      string
	ReleaseID string
	Quantity  int64
	TTLMillis int64
	Query     *Query
	// Cart is set for a grant over several pools, a choice or an amendment. Pool then only selects the item that Response.Routing describes.
	Cart *Cart
	// IfHeld makes a cancel leave a confirmed grant as it is.
	IfHeld bool
	// IsRemote delays the response until another site has synced the result. It is no part of the request's identity.
	IsRemote bool
	// Reference is the caller's own text for a grant, and Channel selects the windows of a Schedule in which it is sold.
	Reference, Channel string
	// Scope is set for the call of a restricted token. It is no part of the request's identity.
	Scope *GrantScope
	// ReceivedAtMillis is the Unix time at which a router received a confirm or an extension, or 0. It is no part of the request's identity.
	ReceivedAtMillis int64
	// NextRefusalNumber is 1 + the last Response.ClosedRefusalCount that the router had when it forwarded this copy, or 0 if it
	// is not forwarded. It is no part of the request's identity.
	NextRefusalNumber uint64
	// DetachedAge is 0 unless the caller already has a retryable response. It is then the time from the router's receipt to the sending of
	// this copy. It is no part of the request's identity.
	DetachedAge time.Duration
}

// GrantScope restricts what only an id's home knows. An empty field restricts nothing.
type GrantScope struct {
	PoolPrefix, Channel string
	// SharesIDs is set if the token has no id prefix, so an unused id may be meant for a grant outside the scope.
	SharesIDs bool
}

// HasGrant accepts an id that was cancelled before its grant request, and so has neither a pool nor a channel.
func (scope GrantScope) HasGrant(grant *Grant) bool {
	if grant.Pool == "" && grant.Cart == nil {
		return true
	}
	items := (&Request{Pool: grant.Pool, Cart: grant.Cart}).ListItems()
	return (scope.Channel == "" || scope.Channel == grant.Channel) &&
		!slices.ContainsFunc(items, func(item Item) bool { return !strings.HasPrefix(item.Pool, scope.PoolPrefix) })
}

// ListItems returns the items of a cart, or the only item of any other request.
func (request *Request) ListItems() []Item {
	if request.Cart != nil {
		return request.Cart.Items
	}
	return []Item{{Pool: request.Pool, Quantity: request.Quantity}}
}

// PreventsExpiry reports whether the operation must reach a hold before that is due.
func (operation Operation) PreventsExpiry() bool {
	return operation == OperationConfirm || operation == OperationExtend
}

// IsChoice reports whether the request is a grant that takes one of its items.
func (request *Request) IsChoice() bool { return request.Cart != nil && request.Cart.MinQuantity > 0 }

// GetAncestors returns those of the pool that the request creates.
func (request *Request) GetAncestors() []string {
	if request.Query == nil {
		return nil
	}
	return request.Query.Ancestors
}

const (
	// MaxCartItems is the largest number of pools that a grant and its amendments name.
	MaxCartItems = 16
	// MaxChoices is the largest number of pools from which a grant chooses.
	MaxChoices = 32
	// MaxPoolLevels counts a pool and its ancestors.
	MaxPoolLevels = 3
)

// Cart holds the items of a grant over several pools.
type Cart struct {
	// Items have distinct pools, in ascending order. An amendment's quantities are signed. A choice's are equal, and its
	// items are in the order of preference.
	Items []Item
	// MinQuantity is set in a choice.
	MinQuantity int64
	// RequiredState is the condition of an amendment, or StateNone.
	RequiredState State
}

// Item is a grant's part of one pool. A request has no Remaining.
type Item struct {
	Pool      string
	Quantity  int64
	Remaining int64
}

// Query holds the parameters of infrequent operations, to keep Request small.
type Query struct {
	Shard topology.ShardID
	// Pools selects the pools to read. If it is empty, the shard returns a page of all its pools.
	Pools []string
	// Cursor is "" for the first page, then the previous page's Report.NextCursor.
	Cursor       string
	IncludeLinks bool
	Force        bool
	// Claim is the Response.Claim of a raise's first step, and ClaimCallID the call id of that step.
	Claim       uint32
	ClaimCallID uint64
	// Rejection is the code with which the origin rejected Claim, or with which a node's audit refuses a deletion.
	Rejection Code
	// SiteWeights holds one relative share per site, by site index.
	SiteWeights []int64
	// AuditID makes OperationReadSite audit Pools without a cache. Copies of one request have the same id.
	AuditID string
	// Prefix and PageSize restrict a page of pools. A PageSize of 0 means the largest.
	Prefix   string
	PageSize int
	// SaleCallID is scoped to the pool.
	SaleCallID    string
	OpensAtMillis int64
	Windows       []Window
	// SumsAllSites makes OperationReadSite return the changes of the cluster's totals, and not those of the site's.
	SumsAllSites bool
	// Position is 0, EndPosition, or a position in the shard's event feed.
	Position uint64
	// DeletionKey is scoped to the pool and to Force. All deletions without a key share "".
	DeletionKey string
	Recovery    *RecoveryRequest
	// ClaimRecoveryNumber accompanies Claim.
	ClaimRecoveryNumber uint32
	// Since requests a page of changes.
	Since *ChangePosition
	// Ancestors starts with the parent. A client sets only that, and the router adds the others.
	Ancestors []string
	// ReadsRelay makes SumsAllSites read the copy that the shard's node relays.
	ReadsRelay bool
	// SkipsUnfinishedReturns makes OperationListGrants omit the carts that it would wait for.
	SkipsUnfinishedReturns bool
	// ClaimedAfterRecovery accompanies Claim.
	ClaimedAfterRecovery uint32
	// RecoveredAtMillis is that of the EventPage from which Position is.
	RecoveredAtMillis int64
}

// Code is the result of a Request.
type Code uint8

// Result codes. Their numbers are stored on disk.
const (
	CodeOK                  Code = 1
	CodeSoldOut             Code = 2
	CodeCancelled           Code = 3
	CodeExpired             Code = 4
	CodeReleased            Code = 5 // A grant was released whole. Grant.State is StateConfirmed if it had been confirmed.
	CodeIDConflict          Code = 6
	CodeReleaseExceedsGrant Code = 7
	CodeLimitTooLarge       Code = 8 // An adjustment would raise the limit above MaxUnits.
	CodeGrantNotFound       Code = 9
	CodePoolNotFound        Code = 10
	CodePoolExists          Code = 11
	CodePoolDeleted         Code = 12
	CodePoolInUse           Code = 13
	CodeInvalidRequest      Code = 14 // The id names an unknown site, or the shard does not exist.
	CodeUnsafeName          Code = 15 // A new id or pool name fails pathname.IsSafe.
	CodeRightsUnreachable   Code = 16
	CodeHomeUnreachable     Code = 17
	CodeOverloaded          Code = 18
	CodeTimeout             Code = 19
	CodeConfirmed           Code = 20 // An extension or a conditional cancel found a confirmed grant.
	CodePoolRequired        Code = 21 // A release of a cart has a quantity, but no pool.
	CodePoolNotInGrant      Code = 22 // A release names a pool that its grant does not have.
	CodeReservedPoolName    Code = 23 // A new pool name satisfies pathname.IsReservedPoolName.
	CodePoolClosed          Code = 24 // It is not saved, so another call with the request can be granted later.
	CodeTooManySaleCalls    Code = 25
	CodeOutOfScope          Code = 26 // The id's grant is outside Request.Scope. It is not saved.
	CodeOtherParent         Code = 30 // The pool exists with another parent, or with none.
	CodePoolHasChildren     Code = 31
	CodeTooManyLevels       Code = 32
	CodeOrderTooLarge       Code = 33 // An amendment would exceed MaxCartItems, or make an item's quantity exceed MaxUnits.
	CodeHeld                Code = 34 // An amendment that requires a confirmed grant found a hold.
	CodeStaleCall           Code = 35 // The router must repeat the call under a new call id. No client gets it.
	CodeRecovering          Code = 40 // The result depends on commits that may be lost, until the settlement.
	CodeCopyUnreachable     Code = 50 // A request with IsRemote is decided, but no other site has synced its result.
	CodeSingleSite          Code = 51 // A request has IsRemote in a cluster of one site.
)

// Response is the result of a Request. A replayed Response equals the original in every field but Replayed, Routing and GrantState.
type Response struct {
	Code Code
	// Replayed is set if an earlier request saved this response, or had created the pool.
	Replayed bool
	// Routing is set by a grant.
	Routing Routing
	// Claim is set by the first step of a raise. It is the number of the id's earlier, rejected claims.
	Claim uint32
	// Grant is set by get, confirm, extend and cancel. A grant sets only Outcome and ExpiresAtMillis, as first
	// decided, and a release only Remaining. A granted choice also sets Pool and Quantity. If one of several pools
	// has made a call fail, Pool names it. Every success of a call on a grant sets Version, and so does a refusal for its state.
	Grant Grant
	// Released is the number of units that a release returned.
	Released int64
	Report   *Report
	// GrantState is the current state, beside a replayed grant, confirm or extension.
	GrantState State
	// ClaimRecoveryNumber names the incarnation of the home that has saved Claim.
	ClaimRecoveryNumber uint32
	// ClosedRefusalCount is set with CodeStaleCall: see "Abandoned attempts" in spec/opening.md.
	ClosedRefusalCount uint64
	// ClaimedAfterRecovery numbers a recovery before which no home had Claim, or is 0.
	ClaimedAfterRecovery uint32
}

// Routing holds hints on where new ids should go in the deciding site. See package affinity.
type Routing struct {
	// IsSpread is set unless the pool's ids belong at its broker.
	IsSpread bool
	// Load is the shard's rate of attempts, in whole multiples of the rate that it should stay below.
	Load uint8
}

// Outcome is the permanent decision for an id.
type Outcome uint8

// Outcomes. Their numbers are stored on disk.
const (
	OutcomeGranted   Outcome = 1
	OutcomeSoldOut   Outcome = 2
	OutcomeCancelled Outcome = 3
)

// State is the current stage of a grant's lifecycle.
type State uint8

// States. Their numbers are stored on disk.
const (
	StateNone      State = 0
	StateHeld      State = 1
	StateConfirmed State = 2
	StateReleased  State = 3
	StateExpired   State = 4
)

// Grant describes an id. Pool is "" and Quantity is 0 if a cancel overtook the grant request.
type Grant struct {
	ID        string
	Pool      string
	Quantity  int64
	Remaining int64
	// ExpiresAtMillis is a hold's expiry in Unix milliseconds, or 0 for a grant without a TTL.
	ExpiresAtMillis int64
	Outcome         Outcome
	State           State
	// Cart is set for a grant over several pools. Quantity and Remaining are then sums, unless Pool selects an item.
	Cart *Cart
	// These are as in the Request.
	Reference, Channel string
	// Version is that of the state that the response describes. It is 0 for a state that an earlier release has saved.
	Version uint64
}

// Report is one page of the response to OperationReadPools or OperationListGrants.
type Report struct {
	// Pools omits pools of which the shard has no record.
	Pools  []PoolCounters
	Grants []Grant
	// NextCursor is "" on the last page.
	NextCursor string
	// Incomplete is set if a page of OperationReadSite lacks a shard.
	Incomplete bool
	// PendingSites is set only by a deletion that is saved but unfinished. It names the sites that may still sell.
	PendingSites []string
	// Audits has one element for each of Query.Pools, if Query.AuditID is set.
	Audits []AuditSum
	Events *EventPage
	// MapVersion is a version of the cluster map that has every shard that had served when the report was made.
	MapVersion uint32
	Recovery   *RecoveryReport
	// Changes is set if Query.Since is.
	Changes *ChangePage
	// Ancestors is the response to OperationRegisterChild.
	Ancestors []string
}

// AuditSum is the audit of one pool on a set of shards. The sums of disjoint sets can be added.
type AuditSum struct {
	// Totals has no Pool if no reachable shard has a record of the pool.
	Totals PoolCounters
	// Links omits the links whose balance is 0, and those of UnreachableShards.
	Links []LinkBalance
	// HasOrigin is set if Totals includes the origin's record of the pool.
	HasOrigin         bool
	HasInvalidShard   bool
	UnreachableShards []topology.ShardID
	// Shards is set only in the audit of a single pool.
	Shards []ShardUnits
}

// LinkBalance is the units that Sender has sent, minus those that Receiver has received. A shard outside the summed set
// counts as 0. The totals wrap around, so Units has a meaning only once both ends are included.
type LinkBalance struct {
	Sender   topology.ShardID
	Receiver topology.ShardID
	Units    int64
}

// ShardUnits is one shard's row in the audit of a pool.
type ShardUnits struct {
	Shard     topology.ShardID
	Allocated int64
	Held      int64
	Free      int64
}

// PoolCounters is one shard's part of a pool. Each number sums over all shards to the pool's figure.
type PoolCounters struct {
	Pool string
	// Limit is the sum of this shard's changes to the limit, so it may be negative. It
	// wraps around, so only the sum over all shards has a meaning.
	Limit int64
	// Decreased is the decreases that this shard has passed to the origin, or minus those that the origin has
	// received.
	Decreased int64
	// ReportedCount is the count that members have moved to this broker, or minus what this member has moved, plus
	// the shard's ledger.PoolRow.CountOffset. Its count in spec/sold-out.md is Allocated - Limit - Decreased + ReportedCount.
	ReportedCount int64
	Allocated     int64
	Held          int64
	Free          int64
	// Deleted is set if the shard holds the pool's tombstone. Any shard's tombstone proves the deletion.
	Deleted    bool
	KnownLimit KnownLimit
	Links      []LinkCounters
	// HasOverdraft is set if the shard has given or received an overdraft, so its count may be negative.
	HasOverdraft bool
	// HasRecentCredit is set unless the shard is known to have received no rights for RecentCreditInterval.
	HasRecentCredit bool
	// HasDetachedHandoff is set while the sum of Allocated may include the units of a completed release.
	HasDetachedHandoff bool
	// HadDetachedHandoff stays set for RecentCreditInterval longer, because the handoff's target may have been read earlier.
	HadDetachedHandoff bool
	Sale               SaleStatus
	// AttemptRate is the grant requests per second with new ids, whatever their results.
	AttemptRate float32
	// Quarantined is ledger.PoolRow.RetiredUnits.
	Quarantined int64
	// Placement is the placement call in force, or nil.
	Placement *SaleCall
	Parent    string
	// HasFrozenShard is set if the shard awaits its settlement, so that it may lack acknowledged writes.
	HasFrozenShard bool
}

// RecentCreditInterval exceeds the usual time between the first and the last reading in a sum of PoolCounters.
const RecentCreditInterval = 3 * time.Second

// LinkCounters holds the cumulative transfers between a shard and one peer. The totals wrap around
// at 2^64; only their differences have meaning.
type LinkCounters struct {
	Peer     topology.ShardID
	Sent     uint64
	Received uint64
}
