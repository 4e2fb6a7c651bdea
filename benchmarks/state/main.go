// Command state measures the work that grows with a cluster's state. Run it from the repository's root:
//
//	go build -o build/escrowd ./cmd/escrowd
//	go run ./benchmarks/state -holds 5000000 failover  # waits and elections while a node is killed and restarted
//	go run ./benchmarks/state -grants 10000000 rebuild # the rate at which an empty node catches up under load
//	go run ./benchmarks/state -holds 1500000 follower  # the outage of shards whose only follower needs a snapshot
//	go run ./benchmarks/state -holds 1000000 expiry    # the CPU of a hold that expires, and of a grant
//	go run ./benchmarks/state -pools 130000 import     # `escrowd pool import` in five sites
//
// All but import run on one site of three nodes. Each fails if a call fails, or if an audit contradicts the responses.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
	"github.com/escrowd/escrowd/internal/tools/loadgen"
)

const nodeCount = 3

type options struct {
	cluster               devcluster.Options
	poolCount, holdCount  int
	grantCount, grantRate int
	downtime              time.Duration
}

type site struct {
	options
	cluster *devcluster.Cluster
	client  *client.Client
	// grantedCount counts the acknowledged grants without a TTL in the audited pools.
	grantedCount atomic.Int64
}

func main() {
	options := options{cluster: devcluster.Options{SiteCount: 1, NodesPerSite: nodeCount}}
	flag.StringVar(&options.cluster.Executable, "escrowd", "build/escrowd", "escrowd executable")
	flag.StringVar(&options.cluster.Directory, "dir", "", "new `directory` in which to keep the data and logs (default: a temporary one)")
	flag.IntVar(&options.cluster.BasePort, "base-port", devcluster.DefaultBasePort, "first of the cluster's ports, which are two per node")
	flag.IntVar(&options.poolCount, "pools", 100, "number of pools")
	flag.IntVar(&options.holdCount, "holds", 0, "number of holds")
	flag.IntVar(&options.grantCount, "grants", 0, "number of stored grants without a TTL")
	flag.IntVar(&options.grantRate, "rate", 2000, "grants per second during the faults")
	flag.DurationVar(&options.downtime, "downtime", 8*time.Second, "failover: time for which the node stays down")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, options, flag.Arg(0))
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "state:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, options options, name string) (err error) {
	measure, found := map[string]func(*site, context.Context) error{
		"failover": (*site).measureFailover, "rebuild": (*site).measureRebuild, "follower": (*site).measureOnlyFollower,
		"expiry": (*site).measureExpiry, "import": (*site).measureImport,
	}[name]
	if !found {
		return fmt.Errorf("measurement=%q must be failover, rebuild, follower, expiry or import", name)
	}
	if name == "import" {
		options.cluster.SiteCount = len(siteRoundTripMillis)
		options.cluster.RoundTrip = func(siteA, siteB int) time.Duration { return siteRoundTripMillis[siteA][siteB] * time.Millisecond }
	}
	if options.poolCount < 1 || options.grantRate < 1 || options.downtime < time.Second {
		return fmt.Errorf("pools=%d and rate=%d must be positive, and downtime=%v at least 1s", options.poolCount, options.grantRate, options.downtime)
	}
	if options.cluster.Directory == "" {
		options.cluster.IsTemporary = true
		if options.cluster.Directory, err = os.MkdirTemp("", "escrowd-state-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(options.cluster.Directory)) }()
	}
	cluster, err := devcluster.Start(ctx, options.cluster)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	connected, err := (&loadgen.Target{Cluster: cluster.GetLayout()}).ConnectClient(ctx, 0)
	if err != nil {
		return err
	}
	defer connected.Close()
	site := &site{options: options, cluster: cluster, client: connected}
	if err := measure(site, ctx); err != nil {
		return err
	}
	return site.auditPools(ctx)
}
