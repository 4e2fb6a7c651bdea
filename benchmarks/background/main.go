// Command background times an export, a pool list and a mass expiry during an on-sale, and compares
// the on-sale's p99 with that of a run without them. Run it from the repository's root:
//
//	go build -o build/escrowd ./cmd/escrowd && go run ./benchmarks/background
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

	"github.com/escrowd/escrowd/internal/tools/bench"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

const (
	// holdLeadTime is the time for creating the holds, before the second on-sale is launched.
	holdLeadTime = 5 * time.Second
	// The offsets count from that launch, which precedes the traffic by about 2 s.
	listOffset   = 5 * time.Second
	exportOffset = 10 * time.Second
	expiryOffset = 18 * time.Second
)

// task is background work that runs once.
type task struct {
	name           string
	run            func(context.Context) error
	startAt, endAt time.Time
}

func main() {
	executable := flag.String("escrowd", "build/escrowd", "escrowd executable")
	workloadPath := flag.String("workload", "workloads/onsale-15.json", "the on-sale, of at least 20 s")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, *executable, *workloadPath)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "background:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, executable, workloadPath string) (err error) {
	file, err := workload.Load(workloadPath)
	if err != nil {
		return err
	}
	cluster, err := bench.StartCluster(ctx, &file.Cluster, "", devcluster.Options{Executable: executable})
	if err != nil {
		return err
	}
	defer func() {
		_, stopErr := cluster.Stop(false)
		err = errors.Join(err, stopErr)
	}()
	fixture, err := createFixture(ctx, cluster)
	if err != nil {
		return err
	}
	defer fixture.close()
	if err := fixture.compareReads(ctx); err != nil {
		return err
	}
	command := []string{executable, "bench", workloadPath, "--dir", cluster.Directory}
	control, err := runOnSale(ctx, command)
	if err != nil {
		return err
	}

	launchAt := time.Now().Add(holdLeadTime)
	if err := fixture.createHolds(ctx, launchAt.Add(expiryOffset)); err != nil {
		return err
	}
	tasks := []*task{
		{name: "list", run: fixture.listPools, startAt: launchAt.Add(listOffset)},
		{name: "export", run: fixture.exportShow, startAt: launchAt.Add(exportOffset)},
		{name: "expiry", run: fixture.waitForExpiry, startAt: launchAt.Add(expiryOffset)},
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, task := range tasks {
		group.Go(func() error {
			time.Sleep(time.Until(task.startAt))
			defer func() { task.endAt = time.Now() }()
			return task.run(ctx)
		})
	}
	time.Sleep(time.Until(launchAt))
	disturbed, err := runOnSale(ctx, command)
	if err = errors.Join(err, group.Wait()); err != nil {
		return err
	}
	return printComparison(tasks, control, disturbed)
}

func printComparison(tasks []*task, control, disturbed *onSale) error {
	for _, task := range tasks {
		first, last := disturbed.getSecond(task.startAt), disturbed.getSecond(task.endAt)
		if first < 0 || last >= len(disturbed.secondP99s) {
			return fmt.Errorf("task=%s ran in seconds %d to %d, outside the on-sale", task.name, first, last)
		}
		fmt.Printf("%s: %.2f s; p99 of its seconds: %v ms; control: %v ms\n", task.name, task.endAt.Sub(task.startAt).Seconds(),
			disturbed.secondP99s[first:last+1], control.secondP99s[first:last+1])
	}
	fmt.Printf("p99 of the whole run: %s ms; control: %s ms\n", disturbed.p99, control.p99)
	return nil
}
