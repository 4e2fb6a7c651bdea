package client

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/escrowd/escrowd/internal/base/linestream"
)

// result is one line from a node.
type result struct {
	Index int64 `json:"index"`
	// Count is the number of consecutive calls that have this result.
	Count      int64          `json:"count"`
	Leader     string         `json:"leader"`
	IsSpread   bool           `json:"spread"`
	Load       int64          `json:"load"`
	Status     int            `json:"status"`
	Replayed   bool           `json:"replayed"`
	GrantState State          `json:"grant_state"`
	Body       jsontext.Value `json:"body"`
	// Stalled names a node in a line that belongs to no call.
	Stalled string `json:"stalled"`
	// isFailure is set for a 503 that the shard or the node caused, and isUnreachable unless that was an overload.
	isFailure, isUnreachable bool
}

func (target *result) decodeLine(line []byte) error {
	*target = result{Count: 1, Body: target.Body[:0]}
	if !scanResult(line, target) {
		if err := json.Unmarshal(line, target); err != nil {
			return err
		}
	}
	isFinal := target.Status >= http.StatusOK
	if target.Index < 0 || target.Count < 1 || target.Count > linestream.MaxLineSize || target.Status < http.StatusContinue || isFinal && target.Body.Kind() != '{' {
		return fmt.Errorf("line=%.80q is not a result", line)
	}
	if target.Status == http.StatusServiceUnavailable {
		err := decodeProblem(Response{Status: target.Status, Body: target.Body})
		target.isFailure = !isSplitError(err)
		target.isUnreachable = target.isFailure && !errors.Is(err, ErrOverloaded)
	}
	return nil
}
