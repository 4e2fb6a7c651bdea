// Command growth saturates a site of three nodes from Go clients in a closed loop, adds three shards under that load, and
// compares the rates. Node N runs on CPU 2N, because adjacent CPUs may share a core. Give the driver the others:
//
//	GOGC=400 taskset -c 12-31 go run ./benchmarks/growth -escrowd bin/escrowd
//
// It fails if a grant fails, or if the pools' audits differ from the responses.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
)

const (
	clientCount = 4
	// warmUpTime fills the index of outcomes, since a grant costs less CPU while that is small.
	warmUpTime = 15 * time.Second
	// adoptionTime covers a client's interval between two reads of the layout.
	adoptionTime = 11 * time.Second
)

var (
	executable  = flag.String("escrowd", "bin/escrowd", "path of the binary")
	basePort    = flag.Int("base-port", 7400, "first port on each of the hosts 127.0.1.1 to 127.0.1.6")
	poolCount   = flag.Int("pools", 1, "number of equally busy pools")
	workerCount = flag.Int("workers", 8192, "number of grants in progress")
	duration    = flag.Duration("duration", 5*time.Second, "duration of each measurement")
	firstCPU    = flag.Int("first-cpu", 0, "CPU of the first node")
	isControl   = flag.Bool("control", false, "add no shards; the sum of two concurrent runs on distinct CPUs is the machine's limit for six nodes")
)

func main() {
	if flag.Parse(); *poolCount < 1 || *workerCount < clientCount || *duration <= 0 {
		log.Fatalf("pools=%d and duration=%v must be positive, and workers=%d at least %d", *poolCount, *duration, *workerCount, clientCount)
	}
	if err := runBenchmark(); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark() error {
	ctx, cancel := context.WithTimeout(context.Background(), 2**duration+2*time.Minute)
	defer cancel()
	var site site
	defer site.removeSite()
	config, err := site.createSite()
	if err != nil {
		return err
	}
	var load load
	for range clientCount {
		connected, err := client.Connect(ctx, config)
		if err != nil {
			return err
		}
		defer connected.Close()
		load.clients = append(load.clients, connected)
	}
	for index := range *poolCount {
		load.pools = append(load.pools, fmt.Sprint("show-", index))
		if _, err := load.clients[0].CreatePool(ctx, client.PoolRequest{Name: load.pools[index], Limit: 1 << 40}); err != nil {
			return err
		}
	}
	var group errgroup.Group
	for index := range *workerCount {
		group.Go(func() error { return load.sendGrants(ctx, load.clients[index%clientCount]) })
	}
	group.Go(func() error {
		defer load.isStopped.Store(true)
		before, err := load.measureRate(&site, warmUpTime)
		if err != nil || *isControl {
			return err
		}
		if err := site.doubleShards(); err != nil {
			return err
		}
		after, err := load.measureRate(&site, adoptionTime)
		if err != nil {
			return err
		}
		fmt.Printf("pools=%d: %.0f grants/s on 3 shards, %.0f on 6, ratio %.2f\n", *poolCount, before, after, after/before)
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return load.checkAudits(ctx)
}

type load struct {
	clients    []*client.Client
	pools      []string
	isStopped  atomic.Bool
	grantCount atomic.Int64
}

func (load *load) sendGrants(ctx context.Context, connected *client.Client) error {
	for !load.isStopped.Load() {
		pool := load.pools[rand.N(len(load.pools))]
		if _, err := connected.Grant(ctx, client.GrantRequest{ID: connected.NewIDForPool(pool), Pool: pool, Quantity: 1}); err != nil {
			return err
		}
		load.grantCount.Add(1)
	}
	return nil
}

// measureRate also prints the CPU usage, which shows whether the nodes or the driver are saturated.
func (load *load) measureRate(site *site, delay time.Duration) (float64, error) {
	time.Sleep(delay)
	startSeconds, startErr := site.readCPUSeconds()
	startedAt, startCount := time.Now(), load.grantCount.Load()
	time.Sleep(*duration)
	elapsedSeconds := time.Since(startedAt).Seconds()
	rate := float64(load.grantCount.Load()-startCount) / elapsedSeconds
	usage, err := site.readCPUSeconds()
	if err = errors.Join(startErr, err); err != nil {
		return 0, err
	}
	for index := range usage {
		usage[index] = (usage[index] - startSeconds[index]) / elapsedSeconds
	}
	fmt.Printf("%.0f grants/s; busy CPUs: driver %.1f, nodes %.2f\n", rate, usage[0], usage[1:])
	return rate, nil
}

func (load *load) checkAudits(ctx context.Context) error {
	var allocated int64
	for _, pool := range load.pools {
		audit, err := load.clients[0].AuditPool(ctx, pool)
		if err != nil {
			return err
		}
		allocated += audit.Allocated
	}
	if allocated != load.grantCount.Load() {
		return fmt.Errorf("allocated=%d differs from grant_count=%d", allocated, load.grantCount.Load())
	}
	return nil
}
