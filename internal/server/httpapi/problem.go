package httpapi

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"

	"github.com/escrowd/escrowd/internal/base/pathname"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// Problem is a kind of RFC 9457 problem document.
type Problem struct {
	status int
	code   string
	// reason is set only for the code "unavailable".
	reason string
	// prefix is the document up to the value of its detail member.
	prefix string
}

func newProblem(status int, code, reason string) *Problem {
	prefix := fmt.Sprintf(`{"type":"about:blank","title":%q,"status":%d,"code":%q,`, http.StatusText(status), status, code)
	if reason != "" {
		prefix += fmt.Sprintf(`"reason":%q,`, reason)
	}
	return &Problem{status: status, code: code, reason: reason, prefix: prefix + `"detail":`}
}

func newUnavailableProblem(reason string) *Problem {
	return newProblem(http.StatusServiceUnavailable, "unavailable", reason)
}

func (problem *Problem) appendDocument(output []byte, detail string) []byte {
	return append(appendString(append(output, problem.prefix...), detail), '}')
}

// Problems that the server finds without a shard.
var (
	problemInvalidRequest   = newProblem(http.StatusBadRequest, "invalid_request", "")
	problemUnauthorized     = newProblem(http.StatusUnauthorized, "unauthorized", "")
	ProblemForbidden        = newProblem(http.StatusForbidden, "forbidden", "")
	ProblemNotFound         = newProblem(http.StatusNotFound, "not_found", "")
	problemMethodNotAllowed = newProblem(http.StatusMethodNotAllowed, "method_not_allowed", "")
	problemRequestTimeout   = newProblem(http.StatusRequestTimeout, "request_timeout", "")
	problemVouchRefused     = newProblem(http.StatusConflict, "vouch_refused", "")
	problemUpgradeRequired  = newProblem(http.StatusUpgradeRequired, "upgrade_required", "")
	problemTooLarge         = newProblem(http.StatusRequestEntityTooLarge, "too_large", "")
	problemHeaderTooLarge   = newProblem(http.StatusRequestHeaderFieldsTooLarge, "too_large", "")
	problemHTTPVersion      = newProblem(http.StatusHTTPVersionNotSupported, "http_version_not_supported", "")
	problemNotReady         = newProblem(http.StatusServiceUnavailable, "not_ready", "")
	problemOverloaded       = newUnavailableProblem("overloaded")
)

const (
	overloadedDetail   = "the server has too many requests in progress"
	unauthorizedDetail = "header Authorization must hold a valid bearer token"
)

// refusal describes a protocol.Code other than CodeOK. Its detail is "id=ID" or "pool=POOL"
// followed by the explanation, and so depends on nothing that a replay could change.
type refusal struct {
	problem     *Problem
	namesPool   bool
	explanation string
}

var refusals = [...]refusal{
	protocol.CodeSoldOut: {newProblem(http.StatusConflict, "sold_out", ""), false,
		"was refused: the pool had too few unallocated units"},
	protocol.CodeCancelled:      {newProblem(http.StatusConflict, "cancelled", ""), false, "was cancelled"},
	protocol.CodeExpired:        {newProblem(http.StatusConflict, "expired", ""), false, "expired before it was confirmed"},
	protocol.CodeReleased:       {newProblem(http.StatusConflict, "released", ""), false, "was released before it was confirmed"},
	protocol.CodeConfirmed:      {newProblem(http.StatusConflict, "confirmed", ""), false, "is confirmed, and no longer a hold"},
	protocol.CodePoolRequired:   {problemInvalidRequest, false, "has items, so field pool is required with quantity"},
	protocol.CodePoolNotInGrant: {problemInvalidRequest, true, "is not a pool of the grant"},
	protocol.CodeIDConflict: {newProblem(http.StatusUnprocessableEntity, "id_conflict", ""), false,
		"was used with other parameters"},
	protocol.CodeReleaseExceedsGrant: {newProblem(http.StatusUnprocessableEntity, "release_exceeds_grant", ""), false,
		"has fewer units remaining than quantity"},
	protocol.CodeLimitTooLarge: {problemInvalidRequest, true, "would exceed limit=9007199254740991 with this delta"},
	protocol.CodeGrantNotFound: {newProblem(http.StatusNotFound, "grant_not_found", ""), false, "has no outcome"},
	protocol.CodePoolNotFound:  {newProblem(http.StatusNotFound, "pool_not_found", ""), true, "does not exist"},
	protocol.CodePoolExists:    {newProblem(http.StatusConflict, "pool_exists", ""), true, "was created with another limit or opens_at"},
	protocol.CodePoolDeleted: {newProblem(http.StatusConflict, "pool_deleted", ""), true,
		"was deleted, and its name cannot be reused"},
	protocol.CodePoolInUse: {newProblem(http.StatusConflict, "pool_in_use", ""), true,
		"has allocated units; force=true deletes it regardless"},
	protocol.CodeInvalidRequest: {problemInvalidRequest, false, "names a site that is not in the cluster"},
	protocol.CodeUnsafeName: {problemInvalidRequest, false,
		"must not have a segment '.' or '..', nor begin or end with a slash or a backslash, because proxies normalise paths"},
	protocol.CodeReservedPoolName: {problemInvalidRequest, true, "must not end in a slash or a backslash and one of " +
		strings.Join(pathname.PoolRouteSegments, ", ") + ", because a proxy that decodes the path would address another pool"},
	protocol.CodePoolClosed: {newProblem(http.StatusLocked, "pool_closed", ""), true, "is closed; the same id can be granted once it opens"},
	protocol.CodeOutOfScope: {ProblemForbidden, false, "has a pool or a channel outside the token's scope"},
	protocol.CodeTooManySaleCalls: {problemInvalidRequest, true, fmt.Sprintf("has reached its limit of %d calls before an open or close that changes nothing, "+
		"of %d before any open or schedule, of %d before a placement, or of %d windows",
		protocol.MaxSaleCalls, protocol.MaxCallsBeforeReopening, protocol.MaxCallsBeforePlacement, protocol.MaxPoolWindows)},
	protocol.CodeOtherParent: {newProblem(http.StatusConflict, "pool_exists", ""), true, "was created with another parent, or with none"},
	protocol.CodePoolHasChildren: {newProblem(http.StatusConflict, "pool_in_use", ""), true,
		"is a child of the pool, and must be deleted first; if its creation was interrupted, repeat that before"},
	protocol.CodeTooManyLevels: {problemInvalidRequest, true, fmt.Sprintf("cannot be named in field parent, because it is at level %d of %[1]d", protocol.MaxPoolLevels)},
	protocol.CodeOrderTooLarge: {problemInvalidRequest, false, fmt.Sprintf("would exceed %d pools, or quantity=%d in one of them, with field add",
		protocol.MaxCartItems, int64(protocol.MaxUnits))},
	protocol.CodeHeld:       {newProblem(http.StatusConflict, "held", ""), false, "is a hold, and not confirmed"},
	protocol.CodeSingleSite: {problemInvalidRequest, false, "has durability=remote, but the cluster has only one site"},
	protocol.CodeCopyUnreachable: {newUnavailableProblem("copy_unreachable"), false,
		"is decided, but no other site has synced the result; a repeat without durability=remote returns it"},
	protocol.CodeRightsUnreachable: {newUnavailableProblem("rights_unreachable"), false,
		"is undecided: the pool's remaining units may be on unreachable shards"},
	protocol.CodeHomeUnreachable: {newUnavailableProblem("home_unreachable"), false, "depends on a shard that is unreachable"},
	protocol.CodeRecovering:      {newUnavailableProblem("recovering"), false, "depends on a recovered shard that waits for its settlement"},
	protocol.CodeOverloaded:      {problemOverloaded, false, "was not admitted: a queue is full, or its shard has too many open holds or too little disk space"},
	protocol.CodeTimeout:         {newUnavailableProblem("timeout"), false, "got no answer in time, and may have been decided"},
}

var pendingChangeDetails = map[protocol.Operation]string{
	protocol.OperationDeletePool:   "pool=%s is deleted, but pending_sites=%s may still sell it; the deletion finishes by itself once they are reachable",
	protocol.OperationClosePool:    "the close of pool=%s is saved, but pending_sites=%s may still sell it; they apply it once they are reachable",
	protocol.OperationPlacePool:    "the placement of pool=%s is saved, but no units move to or from pending_sites=%s until they are reachable",
	protocol.OperationSchedulePool: "the schedule of pool=%s is saved, but pending_sites=%s may follow an earlier one until they are reachable",
	protocol.OperationOpenPool:     "the opening of pool=%s is saved, but pending_sites=%s may not sell it yet; they apply it once they are reachable",
}

func appendPendingChange(output []byte, request *protocol.Request, pendingSites []string) []byte {
	detail := fmt.Sprintf(pendingChangeDetails[request.Operation], request.Pool, strings.Join(pendingSites, ","))
	output = refusals[protocol.CodeRightsUnreachable].problem.appendDocument(output, detail)
	output = append(output[:len(output)-1], `,"pending_sites":[`...)
	for index, site := range pendingSites {
		if index > 0 {
			output = append(output, ',')
		}
		output = appendString(output, site)
	}
	return append(output, "]}"...)
}

// namesOnePoolOfSeveral reports whether the request involves other pools than response.Grant.Pool, such as a parent.
func namesOnePoolOfSeveral(request *protocol.Request, response *protocol.Response) bool {
	switch pool := response.Grant.Pool; {
	case request.Cart != nil:
		return true
	case request.Operation == protocol.OperationGrant:
		return pool != "" && (pool != request.Pool || response.Code == protocol.CodeSoldOut)
	default:
		return pool != "" && request.ID == ""
	}
}

func appendRefusal(output []byte, request *protocol.Request, response *protocol.Response) []byte {
	refusal, pool := &refusals[response.Code], request.Pool
	hasPoolMember := namesOnePoolOfSeveral(request, response)
	if hasPoolMember || pool == "" {
		pool = response.Grant.Pool
	}
	subject, value := `"id=`, request.ID
	switch {
	case response.Code == protocol.CodeIDConflict && request.Operation.IsSaleCall():
		value = request.Query.SaleCallID
	case refusal.namesPool && pool == "":
		subject = `"the pool of id=`
	case refusal.namesPool || request.ID == "":
		subject, value = `"pool=`, pool
	case response.Code == protocol.CodeIDConflict && request.ReleaseID != "":
		value = request.ReleaseID
	}
	explanation := refusal.explanation
	if request.Operation == protocol.OperationDeletePool && request.Query.DeletionKey == "" {
		explanation = cmp.Or(keylessDeletionExplanations[response.Code], explanation)
	}
	if response.Code == protocol.CodeReleased && response.Grant.State == protocol.StateConfirmed {
		explanation = "was confirmed, and has since been released"
	}
	output = append(output, refusal.problem.prefix...)
	output = append(output, subject...)
	output = appendEscaped(output, value)
	output = append(output, ' ')
	output = append(append(output, explanation...), '"')
	if hasPoolMember && pool != "" {
		output = appendString(append(output, `,"pool":`...), pool)
	}
	return append(output, '}')
}
