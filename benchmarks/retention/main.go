// Command retention measures the event feed and the compaction of deleted pools. Each deletion waits for the minimum
// retention of 10 minutes. Run it from the repository's root:
//
//	go build -o build/escrowd ./cmd/escrowd && go run ./benchmarks/retention rounds|lag|onsale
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

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/tools/bench"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

var (
	executable    = flag.String("escrowd", "build/escrowd", "escrowd executable")
	workDirectory = flag.String("work-dir", "", "directory on the disk under test (default: the temporary directory)")
	workloadPath  = flag.String("workload", "workloads/onsale-15.json", "lag and onsale: the cluster; onsale: also the traffic")
	roundCount    = flag.Int("rounds", 3, "rounds and onsale: number of rounds")
	attemptCount  = flag.Int("attempts", 3_000_000, "number of attempts on each pool")
	idleTime      = flag.Duration("idle", 0, "rounds: minimum time from the end of a retention to its measurement")
	attemptRate   = flag.Int("rate", 333_000, "lag: attempts per second in all, of which the first site gets 40%")
)

// testbed is a running cluster, with one client per site.
type testbed struct {
	*bench.Cluster
	clients []*client.Client
}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runMeasurement(ctx, flag.Arg(0))
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "retention:", err)
		os.Exit(1)
	}
}

func runMeasurement(ctx context.Context, name string) (err error) {
	measure, found := map[string]func(*testbed, context.Context) error{
		"rounds": (*testbed).measureRounds, "lag": (*testbed).measureLag, "onsale": (*testbed).measureOnSale,
	}[name]
	if !found {
		return fmt.Errorf("measurement=%q must be rounds, lag or onsale", name)
	}
	file, err := workload.Load(*workloadPath)
	if err != nil {
		return err
	}
	if name == "rounds" {
		file.Cluster.SiteCount = 1
	}
	var bed testbed
	if bed.Cluster, err = bench.StartCluster(ctx, &file.Cluster, *workDirectory, devcluster.Options{Executable: *executable, EventRetention: new(time.Duration)}); err != nil {
		return err
	}
	defer func() {
		for _, connected := range bed.clients {
			connected.Close()
		}
		_, stopErr := bed.Stop(false)
		err = errors.Join(err, stopErr)
	}()
	for siteIndex := range file.Cluster.SiteCount {
		connected, err := bed.ConnectClient(ctx, siteIndex)
		if err != nil {
			return err
		}
		bed.clients = append(bed.clients, connected)
	}
	return measure(&bed, ctx)
}

// sendAttempts requests one unit count times, from the pool that selectPool names. A rate of 0 means no limit.
func (bed *testbed) sendAttempts(ctx context.Context, count, rate int, selectPool func(index int) string) error {
	const workerCount = 8000
	group, ctx := errgroup.WithContext(ctx)
	startedAt := time.Now()
	for worker := range workerCount {
		connected := bed.clients[0]
		if worker%5 >= 2 && len(bed.clients) > 1 {
			connected = bed.clients[1+worker/5%(len(bed.clients)-1)]
		}
		group.Go(func() error {
			for index := worker; index < count; index += workerCount {
				if rate > 0 {
					time.Sleep(time.Until(startedAt.Add(time.Duration(index) * time.Second / time.Duration(rate))))
				}
				pool := selectPool(index)
				if _, err := connected.Grant(ctx, client.GrantRequest{ID: connected.NewID(), Pool: pool, Quantity: 1}); err != nil && !errors.Is(err, client.ErrSoldOut) {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (bed *testbed) createPool(ctx context.Context, name string, limit int) error {
	_, err := bed.clients[0].CreatePool(ctx, client.PoolRequest{Name: name, Limit: int64(limit)})
	return err
}
