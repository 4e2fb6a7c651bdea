package traffic

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

const (
	readBackConcurrency = 96
	listPageSize        = 3
	pollInterval        = 100 * time.Millisecond
	maxStatusAge        = time.Second
)

// readBack sends the final requests of a run.
type readBack struct {
	client  *Client
	timeout time.Duration
}

// readBackStep does one phase's work for one request.
type readBackStep func(ctx context.Context, route Route, request record.Request) error

// ReadBack records the final state of a cluster that has no fault and no other load. It reads every id of calls,
// repeats every write, audits, exports and lists every pool, reads every feed to its end, and buys all remaining units.
// Each step has the timeout.
func (client *Client) ReadBack(ctx context.Context, calls []record.Call, timeout time.Duration) error {
	defer client.recorder.AddEvent(record.Available, record.GetTime(), "read-back")
	var grantReads, writes, audits, lists []record.Request
	isListed := map[record.Request]bool{}
	appendOnce := func(requests *[]record.Request, request record.Request) {
		if !isListed[request] {
			isListed[request] = true
			*requests = append(*requests, request)
		}
	}
	for _, call := range calls {
		if call.GrantID != "" {
			appendOnce(&grantReads, record.Request{Operation: record.GetGrant, GrantID: call.GrantID})
		}
		if !call.Operation.IsRead() {
			appendOnce(&writes, call.Request)
		}
		if call.Operation == record.CreatePool {
			appendOnce(&audits, record.Request{Operation: record.Audit, Pool: call.Pool})
			appendOnce(&lists, record.Request{Operation: record.ListPools, Pool: call.Pool[:1], Quantity: listPageSize})
		}
	}

	reader := readBack{client, timeout}
	// The reads come first, because a repeated write would recreate a lost one.
	if err := reader.runPhase(ctx, grantReads, reader.sendRequest); err != nil {
		return err
	}
	if err := reader.runPhase(ctx, writes, reader.repeatWrite); err != nil {
		return err
	}
	if err := Sleep(ctx, maxStatusAge); err != nil {
		return err
	}
	consumers, err := client.listConsumers(ctx, calls)
	if err != nil {
		return err
	}
	idleStart := record.GetTime()
	err = errors.Join(reader.runPhase(ctx, audits, reader.readPool), reader.runPhase(ctx, lists, reader.listPools),
		reader.runPhase(ctx, consumers, reader.drainFeed))
	client.recorder.AddEvent(record.Idle, idleStart, "")
	if err != nil {
		return err
	}
	return reader.runPhase(ctx, audits, reader.exhaustPool)
}

func (reader readBack) runPhase(ctx context.Context, requests []record.Request, step readBackStep) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readBackConcurrency)
	for index, request := range requests {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, reader.timeout)
			defer cancel()
			return step(ctx, reader.client.GetRoute(index), request)
		})
	}
	return group.Wait()
}

func (reader readBack) sendRequest(ctx context.Context, route Route, request record.Request) error {
	_, err := reader.client.SendUntilDecided(ctx, route, request)
	return err
}

// repeatWrite also waits for the expiry of a hold, unless that has longTTL.
func (reader readBack) repeatWrite(ctx context.Context, route Route, write record.Request) error {
	err := reader.sendRequest(ctx, route, write)
	if err != nil || write.Operation != record.Grant || write.TTLMillis == 0 || write.TTLMillis == longTTL.Milliseconds() {
		return err
	}
	read := record.Request{Operation: record.GetGrant, GrantID: write.GrantID}
	_, err = reader.pollUntil(ctx, route, read, func(body record.Body) bool { return body.State != "held" })
	return err
}

func (reader readBack) readPool(ctx context.Context, route Route, audit record.Request) error {
	// Rights can still be moving between the reads of two shards.
	if _, err := reader.pollUntil(ctx, route, audit, isBalanced); err != nil {
		return err
	}
	status := record.Request{Operation: record.GetPool, Pool: audit.Pool}
	if _, err := reader.pollUntil(ctx, route, status, func(body record.Body) bool { return body.Complete }); err != nil {
		return err
	}
	for _, state := range []string{"", "held", "confirmed", "released", "expired"} {
		if err := reader.sendRequest(ctx, route, record.Request{Operation: record.Export, Pool: audit.Pool, StateFilter: state}); err != nil {
			return err
		}
	}
	return nil
}

func (reader readBack) listPools(ctx context.Context, route Route, list record.Request) error {
	for {
		response, err := reader.client.SendUntilDecided(ctx, route, list)
		if err != nil || !response.IsSuccess() {
			return err
		}
		if page := getPage(response); !page.Complete {
			_ = Sleep(ctx, pollInterval) // The next request returns the error.
		} else if list.Cursor = page.NextCursor; list.Cursor == "" {
			return nil
		}
	}
}

// exhaustPool requests all unallocated units and then one more, which turns a leaked unit into a false sold_out,
// and a duplicated one into an oversell.
func (reader readBack) exhaustPool(ctx context.Context, route Route, audit record.Request) error {
	body, err := reader.pollUntil(ctx, route, audit, isBalanced)
	for _, quantity := range []int64{body.Limit - body.Allocated, 1} {
		if err == nil && quantity > 0 {
			id := reader.client.NewID(route.Endpoint.Site)
			err = reader.sendRequest(ctx, route, record.Request{Operation: record.Grant, GrantID: id, Pool: audit.Pool, Quantity: quantity})
		}
	}
	return err
}

func isBalanced(audit record.Body) bool { return audit.Balanced }

func (reader readBack) pollUntil(ctx context.Context, route Route, read record.Request, isFinal func(record.Body) bool) (record.Body, error) {
	for {
		response, err := reader.client.SendUntilDecided(ctx, route, read)
		if body := getBody(response); err != nil || response.Status == http.StatusNotFound || isFinal(body) {
			return body, err
		}
		if err := Sleep(ctx, pollInterval); err != nil {
			return record.Body{}, fmt.Errorf("request=%+v still gets body=%.300s: %w", read, response.Body, err)
		}
	}
}
