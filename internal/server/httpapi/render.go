package httpapi

import (
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/escrowd/escrowd/internal/base/callframe"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/poolview"
)

// The bodies in this file are on the hot path, so they are appended without reflection.

const timestampLayout = "2006-01-02T15:04:05.000Z"

var outcomeNames, stateNames = callframe.OutcomeNames, callframe.StateNames

// getStatusCode returns the HTTP status of a response.
func getStatusCode(request *protocol.Request, response *protocol.Response) int {
	switch operation := request.Operation; {
	case response.Code != protocol.CodeOK:
		return refusals[response.Code].problem.status
	case operation == protocol.OperationGrant, operation == protocol.OperationAdjust,
		operation == protocol.OperationCreatePool && !response.Replayed:
		return http.StatusCreated
	case operation == protocol.OperationDeletePool:
		return http.StatusNoContent
	default:
		return http.StatusOK
	}
}

var editOperations = []protocol.Operation{protocol.OperationConfirm, protocol.OperationExtend, protocol.OperationAmend}

// getGrantState returns the current state beside a replay that has read the grant, and otherwise "".
func getGrantState(request *protocol.Request, response *protocol.Response) string {
	if !response.Replayed {
		return ""
	}
	status, isEdit := getStatusCode(request, response), slices.Contains(editOperations, request.Operation)
	isSuccess := isEdit && status == http.StatusOK || request.Operation == protocol.OperationGrant && status == http.StatusCreated
	switch {
	case isSuccess && response.GrantState == protocol.StateNone: // The shard waits for a settlement.
		return "unknown"
	case isSuccess || isEdit && status == http.StatusConflict:
		return stateNames[response.GrantState]
	default:
		return ""
	}
}

// hasGrantVersion reports whether a response describes the state of a grant, or is a refusal for that state.
func hasGrantVersion(operation protocol.Operation, status int) bool {
	switch operation {
	case protocol.OperationGrant, protocol.OperationGetGrant, protocol.OperationConfirm, protocol.OperationExtend,
		protocol.OperationAmend, protocol.OperationRelease, protocol.OperationCancel:
		return status < http.StatusMultipleChoices || status == http.StatusConflict
	default:
		return false
	}
}

// appendResponse appends the body of a response. It does not read Replayed, and it reads only request
// fields that a replay must repeat, so a replay is byte-identical.
func appendResponse(output []byte, request *protocol.Request, response *protocol.Response) []byte {
	if response.Code != protocol.CodeOK {
		if response.Report != nil {
			return appendPendingChange(output, request, response.Report.PendingSites)
		}
		return appendRefusal(output, request, response)
	}
	switch request.Operation {
	case protocol.OperationGrant:
		output = appendString(append(output, `{"id":`...), request.ID)
		output = appendOutcome(appendGrantedUnits(output, request, &response.Grant), protocol.OutcomeGranted)
		output = appendExpiry(output, response.Grant.ExpiresAtMillis)
	case protocol.OperationRelease:
		output = appendInteger(output, `{"released":`, response.Released)
		output = appendInteger(output, `,"remaining":`, response.Grant.Remaining)
	case protocol.OperationAdjust:
		output = appendString(append(output, `{"id":`...), request.ID)
		output = appendString(append(output, `,"pool":`...), request.Pool)
		output = appendInteger(output, `,"delta":`, request.Quantity)
	case protocol.OperationCreatePool:
		output = appendString(append(output, `{"name":`...), request.Pool)
		output = appendInteger(output, `,"limit":`, request.Quantity)
		output = appendOpeningTime(appendParent(output, protocol.GetParent(request.Query.Ancestors)), request.Query.OpensAtMillis)
	case protocol.OperationOpenPool, protocol.OperationClosePool, protocol.OperationPlacePool, protocol.OperationSchedulePool:
		output = appendSaleResult(output, request)
	case protocol.OperationDeletePool:
		return output
	default:
		output = appendGrantStatus(output, request.ID, &response.Grant)
	}
	return append(output, '}')
}

func appendOutcome(output []byte, outcome protocol.Outcome) []byte {
	return append(append(append(output, `,"outcome":"`...), outcomeNames[outcome]...), '"')
}

// describesOnePool is also true of a cart in a pool's export, which has the members of a grant of that pool alone.
func describesOnePool(grant *protocol.Grant) bool { return grant.Cart == nil || grant.Pool != "" }

// getVisibleExpiry returns 0 unless the grant's status has expires_at.
func getVisibleExpiry(grant *protocol.Grant) int64 {
	if grant.State == protocol.StateHeld || grant.State == protocol.StateExpired {
		return grant.ExpiresAtMillis
	}
	return 0
}

// appendExportLine puts the version into the body, which a response cannot: a replay of an earlier release's result must stay identical.
func appendExportLine(output []byte, grant *protocol.Grant) []byte {
	output = append(appendGrantStatus(output, grant.ID, grant), `,"version":`...)
	return append(strconv.AppendUint(output, grant.Version, 10), "}\n"...)
}

// appendGrantStatus leaves the object open.
func appendGrantStatus(output []byte, id string, grant *protocol.Grant) []byte {
	hasOnePool := describesOnePool(grant)
	if output = appendString(append(output, `{"id":`...), id); hasOnePool {
		output = appendItem(append(output, ','), grant.Pool, grant.Quantity)
	}
	output = appendString(append(appendOutcome(output, grant.Outcome), `,"state":`...), stateNames[grant.State])
	if hasOnePool {
		output = appendInteger(output, `,"remaining":`, grant.Remaining)
	}
	if grant.Cart != nil {
		output = appendItems(output, grant.Cart.Items, true)
	}
	return appendLabels(appendExpiry(output, getVisibleExpiry(grant)), grant.Reference, grant.Channel)
}

// appendLabels omits the empty ones.
func appendLabels(output []byte, reference, channel string) []byte {
	if reference != "" {
		output = appendString(append(output, `,"reference":`...), reference)
	}
	if channel != "" {
		output = appendString(append(output, `,"channel":`...), channel)
	}
	return output
}

func appendParent(output []byte, parent string) []byte {
	if parent == "" {
		return output
	}
	return appendString(append(output, `,"parent":`...), parent)
}

func appendExpiry(output []byte, expiresAtMillis int64) []byte {
	if expiresAtMillis == 0 {
		return output
	}
	output = append(output, `,"expires_at":"`...)
	return append(time.UnixMilli(expiresAtMillis).UTC().AppendFormat(output, timestampLayout), '"')
}

func appendPoolStatus(output []byte, pool *poolview.PoolStatus) []byte {
	output = appendString(append(output, `{"name":`...), pool.Name)
	output = appendParent(appendInteger(output, `,"limit":`, pool.Limit), pool.Parent)
	output = appendInteger(output, `,"allocated":`, pool.Allocated)
	if pool.UnverifiedExcess > 0 {
		output = appendInteger(output, `,"unverified_excess":`, pool.UnverifiedExcess)
	}
	if pool.Quarantined > 0 {
		output = appendInteger(output, `,"quarantined":`, pool.Quarantined)
	}
	output = appendInteger(output, `,"held":`, pool.Held)
	output = appendInteger(output, `,"available":`, pool.Available)
	output = appendOpeningTime(strconv.AppendBool(append(output, `,"open":`...), !pool.IsClosed), pool.OpensAtMillis)
	if pool.ClosedAncestor != "" {
		output = appendString(append(output, `,"closed_ancestor":`...), pool.ClosedAncestor)
	}
	if windows := pool.Sale.GetWindows(); len(windows) > 0 {
		output = appendWindows(output, windows)
	}
	return append(strconv.AppendBool(append(output, `,"complete":`...), pool.Complete), '}')
}

func appendInteger(output []byte, prefix string, value int64) []byte {
	return strconv.AppendInt(append(output, prefix...), value, 10)
}

func appendString(output []byte, text string) []byte {
	// The only error is invalid UTF-8, in an excerpt of an invalid request. It becomes U+FFFD.
	output, _ = jsontext.AppendQuote(output, text)
	return output
}

// appendEscaped appends text as a part of a JSON string.
func appendEscaped(output []byte, text string) []byte {
	start := len(output)
	output = appendString(output, text)
	return slices.Delete(output[:len(output)-1], start, start+1)
}
