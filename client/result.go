package client

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/escrowd/escrowd/internal/base/callframe"
	"github.com/escrowd/escrowd/internal/base/linestream"
)

// result is one result from a node.
type result struct {
	callframe.Result
	// isFailure is set for a 503 that the shard or the node caused, and isUnreachable unless that was an overload.
	isFailure, isUnreachable bool
}

const noGrantVersion = -1

// resultLine is a result of a streamed POST /v1/batch.
type resultLine struct {
	Index      int64  `json:"index"`
	IsSpread   bool   `json:"spread"`
	Load       int64  `json:"load"`
	Status     int    `json:"status"`
	Replayed   bool   `json:"replayed"`
	GrantState string `json:"grant_state"`
	// GrantVersion keeps noGrantVersion if the member is absent.
	GrantVersion int64          `json:"grant_version"`
	Body         jsontext.Value `json:"body"`
}

func (target *result) decodeFrame(payload []byte) error {
	if err := callframe.ParseResult(payload, &target.Result); err != nil {
		return fmt.Errorf("frame=%.40x is not a result: %w", payload, err)
	}
	return target.classify()
}

func (target *result) decodeLine(line []byte) error {
	decoded := resultLine{GrantVersion: noGrantVersion, Body: target.Body[:0]}
	if !scanResult(line, &decoded) {
		if err := json.Unmarshal(line, &decoded); err != nil {
			return err
		}
	}
	if decoded.Body.Kind() != '{' {
		return fmt.Errorf("line=%.80q has no body", line)
	}
	target.Result = callframe.Result{
		Index: decoded.Index, Count: 1, Status: decoded.Status, IsSpread: decoded.IsSpread, Load: uint8(decoded.Load),
		Replayed: decoded.Replayed, GrantState: decoded.GrantState, Body: decoded.Body,
		GrantVersion: uint64(max(decoded.GrantVersion, 0)), HasGrantVersion: decoded.GrantVersion >= 0,
	}
	return target.classify()
}

// classify checks the decoded fields, and sets the others.
func (target *result) classify() error {
	if target.Index < 0 || target.Count < 1 || target.Count > linestream.MaxLineSize || target.Status < http.StatusContinue ||
		int(target.Outcome) >= len(callframe.OutcomeNames) || int(target.State) >= len(callframe.StateNames) {
		return fmt.Errorf("result has index=%d, count=%d, status=%d, outcome=%d and state=%d, of which one is out of range",
			target.Index, target.Count, target.Status, target.Outcome, target.State)
	}
	target.isFailure, target.isUnreachable = false, false
	if target.Status == http.StatusServiceUnavailable {
		err := decodeProblem(Response{Status: target.Status, Body: target.Body})
		target.isFailure = !isSplitError(err)
		target.isUnreachable = target.isFailure && !errors.Is(err, ErrOverloaded)
	}
	return nil
}
