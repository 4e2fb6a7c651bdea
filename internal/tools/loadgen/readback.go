package loadgen

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/valyala/fasthttp"
	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/internal/tools/history"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

const (
	readBackBatchSize    = 1000
	maxReplaysPerAttempt = 3
	readBackConcurrency  = 16
	readBackBackoff      = 250 * time.Millisecond
)

type replay struct {
	attemptIndex int
	operation    history.Operation
}

// ReadBack sends every grant, extension, release and confirm of the run again, and adds the responses to the
// history. That shows whether each acknowledged response survived, and decides the requests without one. It
// fails if a batch stays undecided for timeout, and then counts the ids that it has not read back in full.
func (generator *Generator) ReadBack(ctx context.Context, timeout time.Duration) (unverifiedIDCount int64, err error) {
	// The traffic's connections closed with its context.
	driver := newHTTPDriver(generator.config.Target)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readBackConcurrency)
	batches := map[replayTarget][]replay{}
	var verifiedIDCount atomic.Int64
	flushBatch := func(target replayTarget) {
		batch := batches[target]
		delete(batches, target)
		group.Go(func() error {
			undecided, err := generator.replayUntilDecided(ctx, driver, target, batch, timeout)
			verifiedIDCount.Add(countAttempts(batch) - countAttempts(undecided))
			return err
		})
	}
	for index := 0; index < len(generator.config.Plan.Attempts) && ctx.Err() == nil; index++ {
		attempt, target := &generator.config.Plan.Attempts[index], generator.selectReplayTarget(index)
		operation := history.OperationGrant
		if generator.wasClosed[index] {
			operation = history.OperationCancel // A repeat would now be a sale that the workload does not contain.
		}
		batches[target] = append(batches[target], replay{index, operation})
		if generator.hasFollowUp[index] && attempt.HasExtension {
			batches[target] = append(batches[target], replay{index, history.OperationExtend})
		}
		if generator.hasFollowUp[index] && attempt.FollowUp != workload.FollowUpAbandon {
			batches[target] = append(batches[target], replay{index, followUpOperations[attempt.FollowUp]})
		}
		if len(batches[target]) > readBackBatchSize-maxReplaysPerAttempt {
			flushBatch(target)
		}
	}
	for target := range batches {
		flushBatch(target)
	}
	err = group.Wait()
	return int64(len(generator.config.Plan.Attempts)) - verifiedIDCount.Load(), err
}

// countAttempts requires that the replays of an attempt are adjacent.
func countAttempts(batch []replay) int64 {
	return int64(len(slices.CompactFunc(slices.Clone(batch), func(left, right replay) bool { return left.attemptIndex == right.attemptIndex })))
}

// replayTarget is the node that gets a batch.
type replayTarget struct {
	site      uint8
	nodeIndex int
}

// selectReplayTarget returns the usual leader of an id's home shard, or the node with its index if the home is in
// another site. Batches for random nodes would make every node of a site dial every other.
func (generator *Generator) selectReplayTarget(attemptIndex int) replayTarget {
	home, _ := generator.config.Target.Cluster.GetHomeShard(generator.getID(attemptIndex)) // The node rejects an invalid id.
	return replayTarget{generator.config.Plan.Attempts[attemptIndex].Site, home.GetIndex()}
}

func (generator *Generator) replayUntilDecided(ctx context.Context, driver *httpDriver, target replayTarget, batch []replay, timeout time.Duration) (undecided []replay, err error) {
	for giveUpAt := time.Now().Add(timeout); len(batch) > 0; {
		var reason string
		if batch, reason = generator.replayBatch(ctx, driver, target, batch); len(batch) == 0 {
			break
		}
		target.nodeIndex = rand.IntN(len(driver.pools[target.site]))
		if time.Now().After(giveUpAt) {
			id := generator.getID(batch[0].attemptIndex)
			return batch, fmt.Errorf("read back: id=%s is undecided after timeout=%v: %s", id, timeout, reason)
		}
		select {
		case <-ctx.Done():
			return batch, ctx.Err()
		case <-time.After(readBackBackoff):
		}
	}
	return nil, nil
}

// replayBatch sends one batch. It returns the undecided items, and the reason for one of them.
func (generator *Generator) replayBatch(ctx context.Context, driver *httpDriver, target replayTarget, batch []replay) (undecided []replay, reason string) {
	attempts := generator.config.Plan.Attempts
	body := []byte(`{"requests":[`)
	for _, item := range batch {
		attempt := &attempts[item.attemptIndex]
		if item.operation == operationAmend {
			body = append(driver.appendExchangeMembers(append(body, `{"op":"amend",`...), attempt), ',')
		} else {
			body = append(append(append(body, `{"op":"`...), item.operation.String()...), `",`...)
		}
		if item.operation == history.OperationExtend {
			body = append(appendExtensionMembers(body, attempt), ',')
		}
		if item.operation == history.OperationGrant {
			body = append(driver.appendGrantMembers(body, generator.getID(item.attemptIndex), attempt), "},"...)
		} else {
			body = append(append(append(body, `"grant_id":"`...), generator.getID(item.attemptIndex)...), `"},`...)
		}
	}
	var request fasthttp.Request
	var response fasthttp.Response
	request.Header.SetMethod(http.MethodPost)
	request.Header.SetRequestURI("/v1/batch")
	request.Header.SetContentType("application/json")
	request.SetBodyRaw(append(body[:len(body)-1], "]}"...))

	start := generator.GetElapsed()
	err := driver.exchange(ctx, try{site: target.site, nodeIndex: target.nodeIndex}, &request, &response)
	end := generator.GetElapsed()
	var decoded struct {
		Results []struct {
			Status   int            `json:"status"`
			Replayed bool           `json:"replayed"`
			Body     jsontext.Value `json:"body"`
		} `json:"results"`
	}
	if err == nil && (json.Unmarshal(response.Body(), &decoded) != nil || len(decoded.Results) != len(batch)) {
		err = fmt.Errorf("the batch got status=%d body=%.200q", response.StatusCode(), response.Body())
	}
	if err != nil {
		undecided, reason = batch, err.Error()
	}
	for index, item := range batch {
		attempt := &attempts[item.attemptIndex]
		call := makeCall(attempt, item.operation)
		call.Start, call.End = start, end
		if err == nil {
			result := &decoded.Results[index]
			call.Replayed = result.Replayed
			if itemReason := driver.decodeResponse(&call, attempt, generator.getID(item.attemptIndex), result.Status, result.Body); itemReason != "" {
				undecided, reason = append(undecided, item), itemReason
			}
		}
		generator.recordCall(item.attemptIndex, &call)
	}
	return undecided, reason
}
