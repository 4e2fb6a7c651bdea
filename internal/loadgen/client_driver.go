package loadgen

import (
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/history"
	"github.com/escrowd/escrowd/internal/workload"
)

const (
	// maxClientCalls bounds the goroutines that wait inside the client during an outage.
	maxClientCalls      = 100_000
	maxConcurrentStarts = 16
	warmUpReadsPerShard = 8
	warmUpTimeout       = 2 * time.Second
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
			warmUpClient(ctx, connected, config.IDKind, config.Target.Cluster.Sites[siteIndex].ShardCount)
		}
		return connected, err
	})
	return &clientDriver{target: config.Target, clients: clients}, err
}

// startPerSite calls start count times for each site that has attempts. The result is indexed by site.
func startPerSite[T any](siteRates []float64, count int, start func(siteIndex int) (T, error)) ([][]T, error) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentStarts)
	started := make([][]T, len(siteRates))
	for siteIndex, rate := range siteRates {
		if rate > 0 {
			started[siteIndex] = make([]T, count)
		}
		for index := range started[siteIndex] {
			group.Go(func() (err error) {
				started[siteIndex][index], err = start(siteIndex)
				return err
			})
		}
	}
	return started, group.Wait()
}

// warmUpClient opens the connections that the client's own ids will use, by reading unused ids.
func warmUpClient(ctx context.Context, connected *client.Client, idKind string, shardCount int) {
	ctx, cancel := context.WithTimeout(ctx, warmUpTimeout)
	defer cancel()
	if idKind == IDsAdaptive {
		_, _ = connected.GetGrant(ctx, connected.NewID())
		return
	}
	var group sync.WaitGroup
	for index := range warmUpReadsPerShard * shardCount {
		group.Go(func() { _, _ = connected.GetGrant(ctx, connected.MakeID("warm-up-"+strconv.Itoa(index))) })
	}
	group.Wait()
}

// selectClientIndex assigns an attempt to one of count clients. A hash keeps each client's arrivals Poisson.
func selectClientIndex(attempt *workload.Attempt, count int) int {
	var sequence [8]byte
	binary.LittleEndian.PutUint64(sequence[:], attempt.Sequence)
	return int(xxhash.Sum64(sequence[:]) % uint64(count))
}

// selectClient returns the client of all of an attempt's requests. Any other would send a duplicate to the same node.
func (driver *clientDriver) selectClient(attempt *workload.Attempt) *client.Client {
	clients := driver.clients[attempt.Site]
	return clients[selectClientIndex(attempt, len(clients))]
}

func (driver *clientDriver) obtainID(_ context.Context, try try) (id, reason string) {
	return driver.selectClient(try.attempt).NewIDForPool(driver.target.FormatPoolName(try.attempt.Pool)), ""
}

func (driver *clientDriver) send(ctx context.Context, try try, call *history.Call) (reason string) {
	defer driver.callCount.Add(-1)
	if driver.callCount.Add(1) > maxClientCalls {
		return reasonNotSent
	}
	connected, id := driver.selectClient(try.attempt), try.id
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
