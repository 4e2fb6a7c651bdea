// Command overload measures the capacity of a running site through GET /v1/stream in a closed loop. It then offers a
// multiple of that in an open loop, and reports the goodput and the wait for a 503 in each second:
//
//	taskset -c 0 escrowd dev --dir DIR --sites 1 &
//	taskset -c 1-3 go run ./benchmarks/overload -url http://127.0.0.1:7400
//
// It fails if the pool's audit differs from the responses.
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
)

const calibrationDuration = 3 * time.Second

func main() {
	url := flag.String("url", "http://127.0.0.1:7400", "a node of a cluster with one site and no credentials")
	factor := flag.Float64("factor", 3, "offered load, as a multiple of the capacity")
	streamsPerNode := flag.Int("streams", 4, "streams per node")
	duration := flag.Duration("duration", 8*time.Second, "duration of the overload")
	flag.Parse()
	if err := runBenchmark(*url, *factor, *streamsPerNode, *duration); err != nil {
		fmt.Fprintln(os.Stderr, "overload:", err)
		os.Exit(1)
	}
}

func runBenchmark(url string, factor float64, streamsPerNode int, duration time.Duration) error {
	if factor <= 0 || streamsPerNode < 1 || duration < time.Second {
		return fmt.Errorf("factor=%v and streams=%d must be positive, and duration=%v at least 1s", factor, streamsPerNode, duration)
	}
	ctx, cancel := context.WithTimeout(context.Background(), duration+2*time.Minute)
	defer cancel()
	escrow, err := client.Connect(ctx, client.Config{Endpoints: []string{url}})
	if err != nil {
		return err
	}
	defer escrow.Close()
	site := &site{pool: "overload-" + rand.Text()[:8], streamsPerNode: streamsPerNode}
	_, createErr := escrow.CreatePool(ctx, client.PoolRequest{Name: site.pool, Limit: 1 << 50})
	if site.cluster, err = escrow.GetCluster(ctx); err != nil || createErr != nil {
		return cmp.Or(err, createErr)
	}
	before, err := site.measureCapacity(ctx)
	if err != nil {
		return err
	}
	seconds, err := site.runPhase(ctx, factor*before, duration)
	if err != nil {
		return err
	}
	after, err := site.measureCapacity(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("capacity %.0f/s before and %.0f/s after; offered %.0f/s\n", before, after, factor*before)
	for index, second := range seconds {
		fmt.Printf("second %d: goodput %3.0f%%, grant p99 %4d ms, 503 p50 %4d ms, p99 %4d ms\n", index, 100*float64(second.timelyGrantCount)/before,
			second.grantWaits.getPercentile(99), second.refusalWaits.getPercentile(50), second.refusalWaits.getPercentile(99))
	}
	audit, err := escrow.AuditPool(ctx, site.pool)
	if err == nil && audit.Allocated != site.grantCount {
		err = fmt.Errorf("allocated=%d differs from grant_count=%d", audit.Allocated, site.grantCount)
	}
	return err
}

type site struct {
	cluster        client.Cluster
	pool           string
	streamsPerNode int
	grantCount     int64
}

// measureCapacity returns the grants per second of a closed loop, after one second of warm-up.
func (site *site) measureCapacity(ctx context.Context) (rate float64, err error) {
	seconds, err := site.runPhase(ctx, 0, calibrationDuration)
	for _, second := range seconds[1:] {
		rate += float64(second.timelyGrantCount) / float64(len(seconds)-1)
	}
	return rate, err
}

// runPhase is a closed loop if rate is 0.
func (site *site) runPhase(ctx context.Context, rate float64, duration time.Duration) ([]second, error) {
	var senders []*sender
	group, ctx := errgroup.WithContext(ctx)
	startAt := time.Now().Add(300 * time.Millisecond)
	for _, shard := range site.cluster.Shards {
		for range site.streamsPerNode {
			sender := &sender{
				linePrefix: fmt.Sprintf(`{"op":"grant","pool":%q,"quantity":1,"id":"@%s:%s`, site.pool, shard.Name, rand.Text()[:16]),
				rate:       rate / float64(len(site.cluster.Shards)*site.streamsPerNode), startAt: startAt, seconds: make([]second, duration/time.Second),
			}
			senders = append(senders, sender)
			group.Go(func() error { return sender.runStream(ctx, site.cluster.Nodes[shard.Index].URL) })
		}
	}
	err := group.Wait()
	total := make([]second, duration/time.Second)
	for _, sender := range senders {
		site.grantCount += sender.grantCount
		for index := range total {
			total[index].addSecond(&sender.seconds[index])
		}
	}
	return total, err
}
