// Command failover fills a site of three nodes with pools or holds. It then kills and restarts a node under load, first
// with its disk and then without, and reports the waits and elections of each phase. Run it from the repository's root:
//
//	go build -o build/escrowd ./cmd/escrowd
//	go run ./benchmarks/failover -pools 500000
//	go run ./benchmarks/failover -holds 5000000
//
// It fails if a call fails or waits over 1 s, or if a phase starts more terms than it does on an empty site.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/escrowd/escrowd/internal/tools/devcluster"
	"github.com/escrowd/escrowd/internal/tools/loadgen"
)

const nodeCount = 3

type options struct {
	cluster              devcluster.Options
	poolCount, holdCount int
	grantRate            int
	downtime             time.Duration
}

func main() {
	options := options{cluster: devcluster.Options{SiteCount: 1, NodesPerSite: nodeCount}}
	flag.StringVar(&options.cluster.Executable, "escrowd", "build/escrowd", "escrowd executable")
	flag.StringVar(&options.cluster.Directory, "dir", "", "new `directory` in which to keep the data and logs (default: a temporary one)")
	flag.IntVar(&options.cluster.BasePort, "base-port", devcluster.DefaultBasePort, "first of the cluster's six ports")
	flag.IntVar(&options.poolCount, "pools", 100, "number of pools")
	flag.IntVar(&options.holdCount, "holds", 0, "number of holds, which outlast the run")
	flag.IntVar(&options.grantRate, "rate", 2000, "grants per second during the faults")
	flag.DurationVar(&options.downtime, "downtime", 8*time.Second, "time for which the node stays down")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, options)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "failover:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, options options) (err error) {
	if options.poolCount < 1 || options.grantRate < 1 || options.downtime < time.Second {
		return fmt.Errorf("pools=%d and rate=%d must be positive, and downtime=%v at least 1s", options.poolCount, options.grantRate, options.downtime)
	}
	if options.cluster.Directory == "" {
		options.cluster.IsTemporary = true
		if options.cluster.Directory, err = os.MkdirTemp("", "escrowd-failover-"); err != nil {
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
	if err := site.createState(ctx); err != nil {
		return err
	}
	if err := site.waitUntilRecovered(ctx); err != nil {
		return err
	}
	return site.runPhases(ctx)
}
