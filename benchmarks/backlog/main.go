// Command backlog measures one Go client whose calls accumulate, against a dev cluster of two sites:
//
//	escrowd dev --dir DIR --sites 2 &
//	go run ./benchmarks/backlog -dir DIR cut
//	go run ./benchmarks/backlog -dir DIR overload
//
// cut leaves calls waiting across a cut beside local ones, and heals it. overload offers a multiple of the capacity.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

type benchmark struct {
	directory    string
	waitingCount int
	factor       float64
	cluster      *topology.Cluster
	client       *client.Client
	pool         string
}

func main() {
	run := &benchmark{pool: "backlog-" + rand.Text()[:8]}
	flag.StringVar(&run.directory, "dir", "escrowd-dev", "directory of the dev cluster")
	flag.IntVar(&run.waitingCount, "calls", 400_000, "calls that wait across the cut")
	flag.Float64Var(&run.factor, "factor", 2, "offered load, as a multiple of the capacity")
	flag.Parse()
	if err := run.runScenario(flag.Arg(0)); err != nil {
		fmt.Fprintln(os.Stderr, "backlog:", err)
		os.Exit(1)
	}
}

func (run *benchmark) runScenario(name string) error {
	measure := map[string]func(context.Context) error{"cut": run.measureCut, "overload": run.measureOverload}[name]
	if measure == nil {
		return fmt.Errorf("scenario=%q must be cut or overload", name)
	}
	file, err := config.Load(filepath.Join(run.directory, config.FileName))
	if err != nil {
		return err
	}
	if run.cluster = file.Cluster; len(run.cluster.Sites) != 2 {
		return fmt.Errorf("the cluster has siteCount=%d, expected 2", len(run.cluster.Sites))
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	if run.client, err = client.Connect(ctx, client.Config{Endpoints: []string{"http://" + run.cluster.GetNode(0).ClientAddress}}); err != nil {
		return err
	}
	defer run.client.Close()
	if _, err := run.client.CreatePool(ctx, client.PoolRequest{Name: run.pool, Limit: 1 << 50}); err != nil {
		return err
	}
	return measure(ctx)
}

func (run *benchmark) grantUnit(ctx context.Context, id string) error {
	_, err := run.client.Grant(ctx, client.GrantRequest{ID: id, Pool: run.pool, Quantity: 1})
	return err
}

// scheduleCalls passes the scheduled time of each of callCount evenly spaced calls to startCall, which must not block.
func scheduleCalls(callCount int, duration time.Duration, startCall func(scheduledAt time.Time)) {
	start := time.Now()
	for index := range callCount {
		scheduledAt := start.Add(duration * time.Duration(index) / time.Duration(callCount))
		time.Sleep(time.Until(scheduledAt))
		startCall(scheduledAt)
	}
}
