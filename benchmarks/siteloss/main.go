// Command siteloss measures, on a local cluster, the recovery of a destroyed site, or the off-site copies at the peak load.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

var (
	binary       = flag.String("binary", "bin/escrowd", "the build under test")
	siteCount    = flag.Int("sites", 5, "number of sites")
	nodesPerSite = flag.Int("nodes-per-site", 3, "number of nodes in each site")
	basePort     = flag.Int("base-port", 10_000, "first port; each node uses two")
	roundTrip    = flag.Duration("rtt", 30*time.Millisecond, "round trip between sites")
	poolCount    = flag.Int("pools", 400, "number of pools")
	timeout      = flag.Duration("timeout", 10*time.Minute, "limit of the whole run")
)

// testbed is a cluster with one client for each site.
type testbed struct {
	*devcluster.Cluster
	directory string
	clients   []*client.Client
}

func main() {
	flag.Parse()
	measure := map[string]func(*testbed, context.Context) error{"recovery": (*testbed).measureRecovery, "copies": (*testbed).measureCopies}[flag.Arg(0)]
	if measure == nil || flag.NArg() != 1 || *siteCount < 2 || *poolCount < 2 {
		log.Fatal("usage: siteloss [flags] (recovery | copies), with -sites and -pools of at least 2")
	}
	if err := runBenchmark(measure); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(measure func(*testbed, context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "siteloss")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	bed := &testbed{directory: directory}
	bed.Cluster, err = devcluster.Start(ctx, devcluster.Options{
		Directory: directory, IsTemporary: true, Executable: *binary, SiteCount: *siteCount, NodesPerSite: *nodesPerSite, BasePort: *basePort,
		RoundTrip: func(int, int) time.Duration { return *roundTrip }, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return err
	}
	defer bed.Stop()
	for _, site := range bed.GetManifest().Sites {
		connected, err := client.Connect(ctx, client.Config{Endpoints: []string{site.Nodes[0].URL}, Site: site.Name})
		if err != nil {
			return err
		}
		defer connected.Close()
		bed.clients = append(bed.clients, connected)
	}
	return measure(bed, ctx)
}

func formatPoolName(index int) string { return fmt.Sprint("pool-", index%*poolCount) }

// runClosedLoop calls send for each index below count.
func runClosedLoop(count, concurrency int, send func(index int) error) error {
	var workers errgroup.Group
	for firstIndex := range concurrency {
		workers.Go(func() (err error) {
			for index := firstIndex; index < count && err == nil; index += concurrency {
				err = send(index)
			}
			return err
		})
	}
	return workers.Wait()
}

func (bed *testbed) createPools(ctx context.Context, getLimit func(index int) int64) error {
	return runClosedLoop(*poolCount, 10_000, func(index int) error {
		_, err := bed.clients[index%*siteCount].CreatePool(ctx, client.PoolRequest{Name: formatPoolName(index), Limit: getLimit(index)})
		return err
	})
}

func (bed *testbed) cutOffSite(siteIndex int) error {
	sites := bed.GetLayout().Sites
	for otherIndex := range sites {
		if otherIndex == siteIndex {
			continue
		}
		if err := bed.CutLink(sites[siteIndex].Name, sites[otherIndex].Name, false); err != nil {
			return err
		}
	}
	return nil
}

// readMaxLag returns an hour unless every shard has reported its copy.
func (bed *testbed) readMaxLag(ctx context.Context) (maxLag time.Duration, totalBytes int64, err error) {
	status, err := bed.clients[1].GetClusterStatus(ctx)
	for _, shard := range status.Shards {
		if shard.Copy == nil {
			maxLag = time.Hour
		} else {
			maxLag, totalBytes = max(maxLag, time.Duration(shard.Copy.LagMillis)*time.Millisecond), totalBytes+shard.Copy.LagBytes
		}
	}
	return maxLag, totalBytes, err
}

// waitForCopies returns the largest backlog that it has seen.
func (bed *testbed) waitForCopies(ctx context.Context, acceptedLag time.Duration) (backlogBytes int64, err error) {
	for ; ; time.Sleep(statusInterval) {
		lag, lagBytes, err := bed.readMaxLag(ctx)
		if backlogBytes = max(backlogBytes, lagBytes); err != nil || lag <= acceptedLag {
			return backlogBytes, err
		}
	}
}
