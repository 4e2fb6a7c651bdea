package loadgen

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/tools/history"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

const (
	// maxClientCalls bounds the goroutines that wait inside the clients during an outage.
	maxClientCalls = 100_000
	warmUpTimeout  = 2 * time.Second
)

// clientDriver sends each try through one of many public Go clients, which batch, route and retry.
type clientDriver struct {
	target *Target
	// clients is indexed by site, and is empty for a site without attempts.
	clients   [][]*client.Client
	callCount atomic.Int64
}

func newClientDriver(ctx context.Context, config Config, siteRates []float64) (*clientDriver, error) {
	clients, err := startPerSite(siteRates, config.ClientCount, func(siteIndex int) (*client.Client, error) {
		connected, err := config.Target.ConnectClient(ctx, siteIndex)
		if err == nil {
			context.AfterFunc(ctx, connected.Close)
			ctx, cancel := context.WithTimeout(ctx, warmUpTimeout)
			defer cancel()
			readUnusedIDs(&config.Target.Cluster.Sites[siteIndex], config.IDKind, func(id string) { _, _ = connected.GetGrant(ctx, id) })
		}
		return connected, err
	})
	return &clientDriver{target: config.Target, clients: clients}, err
}

func (driver *clientDriver) obtainID(_ context.Context, try try) (id, reason string) {
	return selectClient(driver.clients, try.attempt).NewIDForPool(driver.target.FormatPoolName(try.attempt.Pool)), ""
}

func (driver *clientDriver) send(ctx context.Context, try try, call *history.Call) (reason string) {
	defer driver.callCount.Add(-1)
	if driver.callCount.Add(1) > maxClientCalls {
		return reasonNotSent
	}
	connected, id := selectClient(driver.clients, try.attempt), try.id
	var grant client.Grant
	var release client.Release
	var err error
	status := http.StatusOK
	switch call.Operation {
	case history.OperationGrant:
		status = http.StatusCreated
		grant, err = connected.Grant(ctx, driver.makeGrantRequest(id, try.attempt))
	case history.OperationExtend:
		grant, err = connected.Extend(ctx, client.ExtendRequest{GrantID: id, ID: extensionID, TTL: call.TTL})
	case history.OperationRelease:
		release, err = connected.Release(ctx, client.ReleaseRequest{GrantID: id})
		grant.Remaining, grant.Replayed = release.Remaining, release.Replayed
	case operationAmend:
		grant, err = connected.Amend(ctx, client.AmendRequest{
			GrantID: id, ID: amendmentID,
			Add:    []client.Item{{Pool: driver.target.FormatPoolName(try.attempt.GetExchangePool()), Quantity: try.attempt.Quantity}},
			Remove: []client.Item{{Pool: driver.target.FormatPoolName(try.attempt.Pool), Quantity: try.attempt.Quantity}},
		})
	case history.OperationConfirm:
		grant, err = connected.Confirm(ctx, id)
	default:
		grant, err = connected.GetGrant(ctx, id)
	}
	decoded := document{
		ID: grant.ID, Pool: grant.Pool, Quantity: grant.Quantity, Outcome: string(grant.Outcome), State: string(grant.State),
		Released: release.Released, Remaining: grant.Remaining, Items: grant.Items,
	}
	call.Replayed = grant.Replayed
	if problem, found := errors.AsType[*client.Error](err); found {
		status, decoded.Pool, decoded.Code, decoded.Reason, call.Replayed = problem.Status, problem.Pool, problem.Code, problem.Reason, problem.Replayed
	} else if err != nil {
		return reasonNoResponse
	}
	return decoded.fillCall(call, try.attempt, driver.target, id, status)
}

func (driver *clientDriver) makeGrantRequest(id string, attempt *workload.Attempt) client.GrantRequest {
	request := client.GrantRequest{ID: id, TTL: attempt.TTL}
	if attempt.IsChoice() {
		request.AnyOf, request.Quantity, request.MinQuantity = listChoiceNames(attempt, driver.target), attempt.Quantity, attempt.GetMinQuantity()
		return request
	}
	if !attempt.IsCart() {
		request.Pool, request.Quantity = driver.target.FormatPoolName(attempt.Pool), attempt.Quantity
		return request
	}
	for pool := range attempt.RangePools {
		request.Items = append(request.Items, client.Item{Pool: driver.target.FormatPoolName(pool), Quantity: attempt.Quantity})
	}
	return request
}
