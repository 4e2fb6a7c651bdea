// Command reads compares availability reads with health checks beside a steady sale, at the nodes and through a proxy,
// and times lists. It fails on a wrong response. Run it from the repository's root:
//
//	go build -o build/escrowd ./cmd/escrowd && go run ./benchmarks/reads
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/tools/bench"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

const (
	poolsPerShow = 325
	poolLimit    = 180
)

var (
	executable    = flag.String("escrowd", "build/escrowd", "escrowd executable")
	poolCount     = flag.Int("pools", 13_200, "number of pools")
	nodesPerSite  = flag.Int("nodes", 3, "nodes in each of five sites")
	readRate      = flag.Int("rate", 30_000, "reads per second, beside one grant per 30 reads")
	phaseDuration = flag.Duration("duration", 3*time.Second, "duration of each phase")
	proxyPort     = flag.Int("port", 15000, "loopback port of the proxy; those of the nodes follow")
)

func formatPoolName(index int) string {
	return fmt.Sprintf("show-%03d.section-%03d", index/poolsPerShow, index%poolsPerShow)
}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "reads:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context) (err error) {
	file, err := workload.Load("workloads/reads-15.json")
	if err != nil {
		return err
	}
	file.Cluster.NodesPerSite = *nodesPerSite
	cluster, err := bench.StartCluster(ctx, &file.Cluster, "", devcluster.Options{Executable: *executable, BasePort: *proxyPort + 1})
	if err != nil {
		return err
	}
	defer func() {
		_, stopErr := cluster.Stop(false)
		err = errors.Join(err, stopErr)
	}()
	if err := createPools(ctx, cluster); err != nil {
		return err
	}
	load, proxyAddress := newLoad(cluster), fmt.Sprint("127.0.0.1:", *proxyPort)
	proxy := exec.CommandContext(ctx, *executable, "proxy", "--listen="+proxyAddress, "--url="+cluster.FormatURL(load.nodes[0]))
	proxy.SysProcAttr = devcluster.GetProcessAttributes()
	if err := proxy.Start(); err != nil {
		return err
	}
	lowRate := max(*readRate/100, len(load.nodes)) // Every node must load its table.
	for _, current := range []phase{
		{"warm-up", load.nodes, *readRate / 10, load.checkHealth},
		{"no reads", load.nodes, 0, nil},
		{"health", load.nodes, *readRate, load.checkHealth},
		{"cold reads", load.nodes, lowRate, load.readStatus},
		{"few reads", load.nodes, lowRate, load.readStatus},
		{"reads", load.nodes, *readRate, load.readStatus},
		{"cold proxy", []string{proxyAddress}, *readRate / 100, load.readStatus},
		{"proxy", []string{proxyAddress}, *readRate / 2, load.readStatus},
	} {
		if err := load.runPhase(ctx, current); err != nil {
			return fmt.Errorf("phase=%q: %w", current.name, err)
		}
	}
	return errors.Join(load.timeLists("?prefix=show-001.", poolsPerShow), load.timeLists("", *poolCount))
}

func createPools(ctx context.Context, cluster *bench.Cluster) error {
	var group errgroup.Group
	for siteIndex := range cluster.Cluster.Sites {
		connected, err := cluster.ConnectClient(ctx, siteIndex)
		if err != nil {
			return err
		}
		defer connected.Close()
		const workerCount = 96
		for first := range workerCount {
			group.Go(func() (err error) {
				for index := first; index < *poolCount && err == nil; index += workerCount {
					if name := formatPoolName(index); cluster.Cluster.GetOrigin(name).GetSiteIndex() == siteIndex {
						_, err = connected.CreatePool(ctx, client.PoolRequest{Name: name, Limit: poolLimit})
					}
				}
				return err
			})
		}
	}
	return group.Wait()
}
