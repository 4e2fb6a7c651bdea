package loadgen

import (
	"fmt"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/tools/history"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

// Package history knows only grants of one pool, so the calls with a parent, a choice or an exchange are converted to those.

const (
	// operationAmend occurs only in calls that have not been converted.
	operationAmend history.Operation = 0x80
	// amendmentID is that of a grant's only amendment.
	amendmentID = "1"
)

func needsConversion(attempt *workload.Attempt) bool {
	return attempt.IsCart() || attempt.HasParent || attempt.IsChoice() || attempt.FollowUp == workload.FollowUpExchange
}

func listChoiceNames(attempt *workload.Attempt, target *Target) (names []string) {
	for offset := range uint32(attempt.ChoiceCount) {
		names = append(names, target.FormatPoolName(attempt.Pool+offset))
	}
	return names
}

func (driver *httpDriver) appendChoiceMembers(output []byte, attempt *workload.Attempt) []byte {
	return fmt.Appendf(output, `"any_of":["%s"],"quantity":%d,"min_quantity":%d`, strings.Join(listChoiceNames(attempt, driver.target), `","`), attempt.Quantity, attempt.GetMinQuantity())
}

func (driver *httpDriver) appendExchangeMembers(output []byte, attempt *workload.Attempt) []byte {
	output = driver.appendItemMembers(append(output, `"id":"`+amendmentID+`","add":[{`...), attempt.GetExchangePool(), attempt.Quantity)
	return append(driver.appendItemMembers(append(output, `}],"remove":[{`...), attempt.Pool, attempt.Quantity), "}]"...)
}

// selectPool sets call.Pool to the ancestor that a refusal names, or with call.Quantity to what a choice was validly granted.
func (decoded *document) selectPool(call *history.Call, attempt *workload.Attempt, target *Target) {
	for pool := range attempt.RangePools {
		if decoded.Code != "" && target.FormatPoolName(pool) == decoded.Pool {
			call.Pool = pool
		}
	}
	if offset := slices.Index(listChoiceNames(attempt, target), decoded.Pool); offset >= 0 && attempt.GetMinQuantity() <= decoded.Quantity && decoded.Quantity <= attempt.Quantity {
		if call.Pool = attempt.Pool + uint32(offset); call.Operation == history.OperationGrant {
			call.Quantity = decoded.Quantity
		}
	}
}

func (decoded *document) isExchanged(attempt *workload.Attempt, target *Target) bool {
	return len(decoded.Items) == 2 && slices.Contains(decoded.Items, client.Item{Pool: target.FormatPoolName(attempt.Pool), Quantity: attempt.Quantity}) &&
		slices.Contains(decoded.Items, client.Item{Pool: target.FormatPoolName(attempt.GetExchangePool()), Quantity: attempt.Quantity, Remaining: attempt.Quantity})
}

// appendOrderHistory appends the calls of an attempt for which needsConversion is true.
func appendOrderHistory(converted []history.Call, attempt *workload.Attempt, calls []history.Call) []history.Call {
	if attempt.IsChoice() {
		return appendChoiceHistory(converted, attempt, calls)
	}
	isAmendment := func(call history.Call) bool { return call.Operation == operationAmend }
	isRefused := slices.ContainsFunc(calls, func(call history.Call) bool { return isAmendment(call) && call.Result == history.ResultSoldOut })
	for _, call := range calls {
		if !isAmendment(call) {
			continue
		}
		// An exchange is a grant of one pool, and with it a release from another. Their ancestors do not change.
		grant, release := call, call
		grant.Operation, grant.ID, grant.Pool, grant.Quantity = history.OperationGrant, attempt.Sequence|protocol.MaxPoolLevels<<itemIndexShift, attempt.GetExchangePool(), attempt.Quantity
		if release.Operation, release.Pool, release.IsItem = history.OperationRelease, attempt.Pool, true; call.Result == history.ResultOK {
			release.Released = attempt.Quantity
		}
		if converted = append(converted, grant); !isRefused {
			converted = append(converted, release)
		}
	}
	return appendCartHistory(converted, attempt, slices.DeleteFunc(calls, isAmendment))
}

// appendChoiceHistory checks the refusal of a choice only in pools without a parent, because it does not say which level was short.
func appendChoiceHistory(converted []history.Call, attempt *workload.Attempt, calls []history.Call) []history.Call {
	findDecision := func(result history.Result) int {
		return slices.IndexFunc(calls, func(call history.Call) bool { return call.Operation == history.OperationGrant && call.Result == result })
	}
	if index := findDecision(history.ResultOK); index >= 0 {
		return appendCartHistory(converted, new(attempt.Resolve(calls[index].Pool, calls[index].Quantity)), calls)
	}
	quantity := attempt.Quantity // An undecided choice may have taken this much of any pool.
	if findDecision(history.ResultSoldOut) >= 0 {
		if quantity = attempt.GetMinQuantity(); attempt.HasParent {
			return converted
		}
	}
	for offset := range uint32(attempt.ChoiceCount) {
		option := attempt.Resolve(attempt.Pool+offset, quantity)
		option.Sequence |= uint64(offset) << choiceIndexShift
		for index := range calls {
			calls[index].Pool = option.Pool
		}
		converted = appendCartHistory(converted, &option, calls)
	}
	return converted
}
