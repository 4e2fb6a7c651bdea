// Command durability measures remotely durable confirms and the lag of the off-site copies, on a running cluster
// without credentials. It sends holds at a fixed rate from one site, and confirms each.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
)

const statusInterval = 70 * time.Millisecond

var (
	url        = flag.String("url", "http://127.0.0.1:7400", "a node of the selling site")
	pool       = flag.String("pool", "show", "an existing pool with enough units")
	rate       = flag.Int("rate", 1000, "holds per second")
	seconds    = flag.Int("seconds", 10, "duration of the load")
	durability = flag.String("durability", string(client.DurabilityRemote), "durability of the confirms")
)

func main() {
	flag.Parse()
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) error {
	if *rate <= 0 || *seconds <= 0 {
		return fmt.Errorf("-rate=%d and -seconds=%d must be positive", *rate, *seconds)
	}
	escrow, err := client.Connect(ctx, client.Config{Endpoints: []string{*url}})
	if err != nil {
		return err
	}
	defer escrow.Close()
	startedAt, waits := time.Now(), make([]time.Duration, *rate**seconds)
	var calls errgroup.Group
	var maxLagMillis int64
	calls.Go(func() (err error) {
		maxLagMillis, err = measureMaxLag(ctx, escrow, startedAt.Add(time.Duration(*seconds)*time.Second))
		return err
	})
	for index := range waits {
		time.Sleep(time.Until(startedAt.Add(time.Duration(index) * time.Second / time.Duration(*rate))))
		calls.Go(func() error {
			id := escrow.MakeID(fmt.Sprint(startedAt.UnixNano(), "-", index))
			if _, err := escrow.Grant(ctx, client.GrantRequest{ID: id, Pool: *pool, Quantity: 1, TTL: time.Hour}); err != nil {
				return err
			}
			heldAt := time.Now()
			_, err := escrow.ConfirmWithDurability(ctx, id, client.Durability(*durability))
			waits[index] = time.Since(heldAt)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	slices.Sort(waits)
	fmt.Printf("durability=%s confirm_p50=%v confirm_p99=%v max_lag_ms=%d\n", *durability, waits[len(waits)/2], waits[len(waits)*99/100], maxLagMillis)
	return nil
}

func measureMaxLag(ctx context.Context, escrow *client.Client, endAt time.Time) (maxLagMillis int64, err error) {
	for ; time.Now().Before(endAt); time.Sleep(statusInterval) {
		status, err := escrow.GetClusterStatus(ctx)
		if err != nil {
			return 0, err
		}
		for _, shard := range status.Shards {
			if shard.Copy != nil {
				maxLagMillis = max(maxLagMillis, shard.Copy.LagMillis)
			}
		}
	}
	return maxLagMillis, nil
}
