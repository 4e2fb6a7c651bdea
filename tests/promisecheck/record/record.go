// Package record defines what clients sent and received, and stores it as JSON Lines.
package record

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// Operation names a call of the HTTP API.
type Operation string

// Operations.
const (
	CreatePool   Operation = "create_pool"
	Adjust       Operation = "adjust"
	Grant        Operation = "grant"
	Confirm      Operation = "confirm"
	Release      Operation = "release"
	Cancel       Operation = "cancel"
	GetGrant     Operation = "get_grant"
	GetPool      Operation = "get_pool"
	Audit        Operation = "audit"
	Export       Operation = "export"
	Extend       Operation = "extend"
	CancelIfHeld Operation = "cancel_if_held"
	OpenPool     Operation = "open"
	ClosePool    Operation = "close"
	DeletePool   Operation = "delete_pool"
	ListPools    Operation = "list_pools"
	ReadFeed     Operation = "read_feed"
	Amend        Operation = "amend"
	Schedule     Operation = "schedule"
	// ReuseID is a grant whose id, Request.ID, belongs to an order of a deleted pool.
	ReuseID Operation = "reuse_id"
)

// IsRead reports whether the operation changes nothing.
func (operation Operation) IsRead() bool {
	return slices.Contains([]Operation{GetGrant, GetPool, Audit, Export, ListPools, ReadFeed}, operation)
}

// IsSaleCall reports whether the operation sets when a pool is on sale.
func (operation Operation) IsSaleCall() bool {
	return operation == OpenPool || operation == ClosePool || operation == Schedule
}

// Request holds the parameters of a call. Equal requests are repeats of each other.
type Request struct {
	Operation Operation `json:"operation"`
	GrantID   string    `json:"grant_id,omitempty"`
	// ID is the id of a release, extension, amendment, adjustment, open, close or schedule, the key of a deletion, or the name of a feed's consumer.
	ID string `json:"id,omitempty"`
	// Pool is also the prefix of ListPools.
	Pool string `json:"pool,omitempty"`
	// Quantity is also the limit of CreatePool, the delta of Adjust and the size of a page. A release with 0 releases everything.
	Quantity  int64  `json:"quantity,omitempty"`
	TTLMillis int64  `json:"ttl_ms,omitempty"`
	Items     Items  `json:"items,omitzero"`
	OpensAt   Time   `json:"opens_at,omitempty"`
	IsForced  bool   `json:"force,omitempty"`
	Reference string `json:"reference,omitempty"`
	// IsTour marks the creation of a pool for tour orders, and is not sent. Only such pools may use the next seven fields.
	IsTour bool   `json:"tour,omitempty"`
	Parent string `json:"parent,omitempty"`
	// AnyOf is padded with "".
	AnyOf       [MaxItemCount]string `json:"any_of,omitzero"`
	MinQuantity int64                `json:"min_quantity,omitempty"`
	Channel     string               `json:"channel,omitempty"`
	// Changes has an amendment's additions, and its removals as negative quantities.
	Changes Items     `json:"changes,omitzero"`
	IfState string    `json:"if_state,omitempty"`
	Windows [2]Window `json:"windows,omitzero"`
	// Durability is "remote" for a write that must survive the loss of its site. All attempts of a write have the same.
	Durability string `json:"durability,omitempty"`
	// StateFilter restricts an Export.
	StateFilter string `json:"state,omitempty"`
	Site        string `json:"site,omitempty"`
	Cursor      string `json:"cursor,omitempty"`
}

// Window is a part of a schedule. A zero ClosesAt leaves it unbounded.
type Window struct {
	Channel  string    `json:"channel,omitempty"`
	OpensAt  time.Time `json:"opens_at"`
	ClosesAt time.Time `json:"closes_at,omitzero"`
}

// GetTTL returns TTLMillis as a duration.
func (request Request) GetTTL() time.Duration {
	return time.Duration(request.TTLMillis) * time.Millisecond
}

// Response is the result of a call. Status is 0, and Error is set, if no complete response arrived.
type Response struct {
	Status     int    `json:"status,omitempty"`
	Body       string `json:"body,omitempty"`
	IsReplayed bool   `json:"replayed,omitempty"`
	// GrantState is the header Escrowd-Grant-State.
	GrantState string `json:"grant_state,omitempty"`
	// GrantVersion is the header Escrowd-Grant-Version, or 0.
	GrantVersion uint64 `json:"grant_version,omitempty"`
	// IsReencoded is set if the driver rebuilt Body, whose bytes are then not the server's.
	IsReencoded bool   `json:"reencoded,omitempty"`
	Error       string `json:"error,omitempty"`
}

// IsSuccess reports whether the status is 2xx.
func (response Response) IsSuccess() bool { return response.Status/100 == 2 }

// IsDecided reports whether the response is final. Any other call may or may not take effect, at any later time.
func (response Response) IsDecided() bool {
	return response.IsSuccess() || response.Status/100 == 4 && response.Status != http.StatusRequestTimeout
}

// Body is the union of the response members that the checks use.
type Body struct {
	Code      string    `json:"code,omitzero"`
	Reason    string    `json:"reason,omitzero"`
	ID        string    `json:"id,omitzero"`
	Pool      string    `json:"pool,omitzero"`
	Quantity  int64     `json:"quantity,omitzero"`
	Outcome   string    `json:"outcome,omitzero"`
	State     string    `json:"state,omitzero"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	Released  int64     `json:"released,omitzero"`
	Remaining int64     `json:"remaining,omitzero"`
	Limit     int64     `json:"limit,omitzero"`
	Allocated int64     `json:"allocated,omitzero"`
	Held      int64     `json:"held,omitzero"`
	Available int64     `json:"available,omitzero"`
	Free      int64     `json:"free,omitzero"`
	InFlight  int64     `json:"in_flight,omitzero"`
	Complete  bool      `json:"complete,omitzero"`
	Balanced  bool      `json:"balanced,omitzero"`
	Items     Items     `json:"items,omitzero"`
	Name      string    `json:"name,omitzero"`
	Open      bool      `json:"open,omitzero"`
	// Version is that of an export line.
	Version uint64 `json:"version,omitzero"`

	UnverifiedExcess int64     `json:"unverified_excess,omitzero"`
	AvailableAtSites MemberSum `json:"available_by_site,omitzero"`
}

// MemberSum is the sum of a JSON object's members. Unlike a map, it keeps Body comparable.
type MemberSum int64

// UnmarshalJSON implements json.Unmarshaler.
func (sum *MemberSum) UnmarshalJSON(text []byte) error {
	var members map[string]int64
	err := json.Unmarshal(text, &members)
	for _, value := range members {
		*sum += MemberSum(value)
	}
	return err
}

// ParseBody decodes a response body, or one line of an export. Equal members give results that are ==.
func ParseBody(text string) (Body, error) {
	var body Body
	err := json.Unmarshal([]byte(text), &body)
	body.ExpiresAt = body.ExpiresAt.UTC()
	return body, err
}

// Call is one attempt of a request.
type Call struct {
	Request
	Response
	Driver string `json:"driver"`
	Node   string `json:"node"`
	Start  Time   `json:"start"`
	End    Time   `json:"end"`
	// RetryLoopStart is when the client began to repeat the request until it is decided, or 0 for a single attempt.
	RetryLoopStart Time `json:"retry_loop_start,omitempty"`
}

func (call Call) String() string {
	request, _ := json.Marshal(call.Request)
	return fmt.Sprintf("[%v-%v driver=%s node=%s %s: status=%d replayed=%t %.300s]",
		call.Start, call.End, call.Driver, call.Node, request, call.Status, call.IsReplayed, call.Body+call.Error)
}

// EventKind classifies an Event.
type EventKind string

// Event kinds.
const (
	// Action is a fault or an operator's command. No check depends on it.
	Action EventKind = "action"
	// Available is an interval in which the cluster must decide every request.
	Available EventKind = "available"
	// Healed is the part of an Available interval to which the manual's 2 s apply: every running node has started, and none is slowed.
	Healed EventKind = "healed"
	// Stall is an interval in which the machine gave the check itself no CPU, or completed no sync.
	Stall EventKind = "stall"
	// Recovery lasts from the start of an Available interval to the first grant of one shard.
	Recovery EventKind = "recovery"
	// Idle is an interval in which no write is in progress and no hold expires.
	Idle EventKind = "idle"
	// Outage is the stop of a node while another of its site does not run. Its description is the site's name. The time of
	// that site's shards may stand still from then on.
	Outage EventKind = "outage"
	// Shutdown lasts from the SIGTERM of a node to its exit.
	Shutdown EventKind = "shutdown"
	// Loss lasts from the earliest commit that a recovery may have lost to the end of the settlement. Its description is the site's
	// name, or "" for the whole cluster.
	Loss EventKind = "loss"
	// Destruction is the instant by which the machines of a Loss have stopped. They committed no later attempt.
	Destruction EventKind = "destruction"
	// Upgrade is the end of an older binary's part of the record.
	Upgrade EventKind = "upgrade"
)

// Event is something that is known about the cluster from outside.
type Event struct {
	Kind        EventKind `json:"kind"`
	Start       Time      `json:"start"`
	End         Time      `json:"end"`
	Description string    `json:"description,omitempty"`
}

// GetDuration returns End - Start.
func (event Event) GetDuration() time.Duration { return event.End.Sub(event.Start) }

// Record holds calls and events, in no particular order.
type Record struct {
	Calls  []Call
	Events []Event
}

// Time counts nanoseconds since the Unix epoch.
type Time int64

var processStart = time.Now()

// GetTime returns the wall time at process start plus the monotonic time since, so a clock step reorders no calls.
func GetTime() Time { return ConvertTime(processStart).Add(time.Since(processStart)) }

// ConvertTime converts a wall time.
func ConvertTime(wallTime time.Time) Time { return Time(wallTime.UnixNano()) }

// Add returns instant + duration.
func (instant Time) Add(duration time.Duration) Time { return instant + Time(duration) }

// Sub returns instant - earlier.
func (instant Time) Sub(earlier Time) time.Duration { return time.Duration(instant - earlier) }

func (instant Time) String() string {
	return time.Unix(0, int64(instant)).UTC().Format("15:04:05.0000")
}
