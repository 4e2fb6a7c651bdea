package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/tools/bench"
)

const (
	showName, unitCount     = "exported", 60_000
	holdPoolName, holdCount = "held", 100_000
	poolCount               = 20_000
	readCount               = 10_000

	maxConcurrentCalls = 2000
	pollInterval       = 50 * time.Millisecond
)

// fixture is the data that the tasks work on. Its ids are spread over all sites.
type fixture struct {
	clients []*client.Client
	nodeURL string
}

func createFixture(ctx context.Context, cluster *bench.Cluster) (*fixture, error) {
	fixture := &fixture{nodeURL: cluster.FormatURL(cluster.ListAddresses(0)[0])}
	for siteIndex := range cluster.Cluster.Sites {
		connected, err := cluster.ConnectClient(ctx, siteIndex)
		if err != nil {
			return nil, err
		}
		fixture.clients = append(fixture.clients, connected)
	}
	pools := []client.PoolRequest{{Name: showName, Limit: unitCount}, {Name: holdPoolName, Limit: 2 * holdCount}}
	for index := len(pools); index < poolCount; index++ {
		pools = append(pools, client.PoolRequest{Name: "listed-" + strconv.Itoa(index), Limit: 100})
	}
	err := fixture.callConcurrently(poolCount, func(connected *client.Client, index int) error {
		_, err := connected.CreatePool(ctx, pools[index])
		return err
	})
	if err != nil {
		return nil, err
	}
	return fixture, fixture.callConcurrently(unitCount, func(connected *client.Client, _ int) error {
		_, err := connected.Grant(ctx, client.GrantRequest{ID: connected.NewID(), Pool: showName, Quantity: 1})
		return err
	})
}

func (fixture *fixture) close() {
	for _, connected := range fixture.clients {
		connected.Close()
	}
}

func (fixture *fixture) callConcurrently(count int, call func(connected *client.Client, index int) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentCalls)
	for index := range count {
		group.Go(func() error { return call(fixture.clients[index%len(fixture.clients)], index) })
	}
	return group.Wait()
}

// createHolds makes the holds expire together, to within the duration of a call.
func (fixture *fixture) createHolds(ctx context.Context, expiresAt time.Time) error {
	return fixture.callConcurrently(holdCount, func(connected *client.Client, _ int) error {
		_, err := connected.Grant(ctx, client.GrantRequest{ID: connected.NewID(), Pool: holdPoolName, Quantity: 1, TTL: time.Until(expiresAt)})
		return err
	})
}

// waitForExpiry polls the audit, because the status is cached. An audit takes the longest round trip.
func (fixture *fixture) waitForExpiry(ctx context.Context) error {
	for {
		audit, err := fixture.clients[0].AuditPool(ctx, holdPoolName)
		if err != nil || audit.Complete && audit.Allocated == 0 {
			return err
		}
		time.Sleep(pollInterval)
	}
}

func (fixture *fixture) listPools(ctx context.Context) error {
	list, err := fixture.clients[0].ListPools(ctx)
	if err == nil && (!list.Complete || len(list.Pools) < poolCount) {
		return fmt.Errorf("the list has poolCount=%d and complete=%t, expected at least %d", len(list.Pools), list.Complete, poolCount)
	}
	return err
}

func (fixture *fixture) exportShow(ctx context.Context) error {
	grantCount := 0
	for _, err := range fixture.clients[0].ExportGrants(ctx, showName) {
		if err != nil {
			return err
		}
		grantCount++
	}
	if grantCount != unitCount {
		return fmt.Errorf("the export has grantCount=%d, expected %d", grantCount, unitCount)
	}
	return nil
}

// compareReads prints the mean duration of sequential availability reads and health checks.
func (fixture *fixture) compareReads(ctx context.Context) error {
	paths := []string{"/v1/pools/" + showName, "/healthz"}
	totals := make([]time.Duration, len(paths))
	for round := range readCount + 1 {
		for index, path := range paths {
			startedAt := time.Now()
			if err := discardPage(ctx, fixture.nodeURL+path); err != nil {
				return err
			}
			if round > 0 { // The first read fills the cache.
				totals[index] += time.Since(startedAt)
			}
		}
	}
	fmt.Printf("availability read: %v; health check: %v\n", totals[0]/readCount, totals[1]/readCount)
	return nil
}

func discardPage(ctx context.Context, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: status=%d, expected 200", url, response.StatusCode)
	}
	_, err = io.Copy(io.Discard, response.Body)
	return err
}
