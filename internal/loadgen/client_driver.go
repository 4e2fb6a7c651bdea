package loadgen

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/history"
)

const (
	// maxClientCalls bounds the goroutines that wait inside the client during an outage.
	maxClientCalls      = 100_000
	warmUpReadsPerShard = 8
	warmUpTimeout       = 2 * time.Second
)

// clientDriver sends each try through the public Go client, which batches, routes and retries.
type clientDriver struct {
	target *Target
	// clients is indexed by site, and is nil for a site without attempts.
	clients   []*client.Client
	callCount atomic.Int64
}

func newClientDriver(ctx context.Context, target *Target, siteRates []float64) (*clientDriver, error) {
	driver := &clientDriver{target: target, clients: make([]*client.Client, len(siteRates))}
	for siteIndex, rate := range siteRates {
		if rate == 0 {
			continue
		}
		connected, err := target.ConnectClient(ctx, siteIndex)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, connected.Close)
		driver.clients[siteIndex] = connected
		warmUpClient(ctx, connected, target.Cluster.Sites[siteIndex].ShardCount)
	}
	return driver, nil
}

// warmUpClient opens connections to the nodes of the client's site, by reading unused ids.
func warmUpClient(ctx context.Context, connected *client.Client, shardCount int) {
	ctx, cancel := context.WithTimeout(ctx, warmUpTimeout)
	defer cancel()
	var group sync.WaitGroup
	for index := range warmUpReadsPerShard * shardCount {
		group.Go(func() { _, _ = connected.GetGrant(ctx, connected.MakeID("warm-up-"+strconv.Itoa(index))) })
	}
	group.Wait()
}

func (driver *clientDriver) send(ctx context.Context, try try, call *history.Call) (reason string) {
	defer driver.callCount.Add(-1)
	if driver.callCount.Add(1) > maxClientCalls {
		return reasonNotSent
	}
	// A client would send a duplicate to the id's home too, so the original's client sends it.
	connected, id := driver.clients[try.attempt.Site], driver.target.formatID(try.attempt)
	var grant client.Grant
	var release client.Release
	var err error
	status := http.StatusOK
	switch call.Operation {
	case history.OperationGrant:
		status = http.StatusCreated
		grant, err = connected.Grant(ctx, client.GrantRequest{ID: id, Pool: driver.target.FormatPoolName(call.Pool), Quantity: call.Quantity, TTL: call.TTL})
	case history.OperationRelease:
		release, err = connected.Release(ctx, client.ReleaseRequest{GrantID: id})
		grant.Remaining, grant.Replayed = release.Remaining, release.Replayed
	case history.OperationConfirm:
		grant, err = connected.Confirm(ctx, id)
	default:
		grant, err = connected.GetGrant(ctx, id)
	}
	answer := document{
		ID: grant.ID, Pool: grant.Pool, Quantity: grant.Quantity, Outcome: string(grant.Outcome), State: string(grant.State),
		Released: release.Released, Remaining: grant.Remaining,
	}
	call.Replayed = grant.Replayed
	if problem, found := errors.AsType[*client.Error](err); found {
		status, answer.Code, answer.Reason, call.Replayed = problem.Status, problem.Code, problem.Reason, problem.Replayed
	} else if err != nil {
		return reasonNoAnswer
	}
	return answer.fillCall(call, driver.target, id, status)
}
