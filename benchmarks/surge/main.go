// Command surge measures single HTTP calls at and beyond the capacity of one site, whose nodes have one core each. It finds
// the capacity in a closed loop. In an open loop it then offers a multiple of that for 8 s, or stops a node for 8 s. It needs
// Linux and taskset. Run it from the repository's root:
//
//	go build -o build/escrowd ./cmd/escrowd
//	go run ./benchmarks/surge -factor 10 -entrance tls
//	go run ./benchmarks/surge -factor 3 -checkout
//	go run ./benchmarks/surge -fault pause -entrance tls -nodes 5 -load 0.8 -connections 3000
//
// It fails if a response has an unexpected status, or if the pools' audits differ from the responses.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	calibrationDuration = 4 * time.Second
	// callersPerNode is the concurrency of the closed loop. The open loop starts with as many connections.
	callersPerNode = 256
	// eventStart is the start of the surge or the fault.
	eventStart = 3 * time.Second
)

type options struct {
	executable, entrance, fault                     string
	nodeCount, connectionCount, basePort, firstCore int
	load, factor                                    float64
	duration, eventEnd, tryTimeout                  time.Duration
	isCheckout                                      bool
}

func main() {
	var options options
	flag.StringVar(&options.executable, "escrowd", "build/escrowd", "escrowd executable")
	flag.StringVar(&options.entrance, "entrance", "http", "http, tls, or proxy for one proxy on one core")
	flag.StringVar(&options.fault, "fault", "", "kill or pause, which replaces the surge")
	flag.IntVar(&options.nodeCount, "nodes", 3, "number of nodes")
	flag.IntVar(&options.connectionCount, "connections", 12000, "largest number of connections per node, or to the proxy")
	flag.IntVar(&options.basePort, "base-port", 7400, "first of three ports")
	flag.IntVar(&options.firstCore, "first-core", 0, "first of the consecutive cores on which this command may run")
	flag.Float64Var(&options.load, "load", 0.5, "usual load, as a multiple of the capacity")
	flag.Float64Var(&options.factor, "factor", 3, "load of the surge, as a multiple of the capacity")
	flag.DurationVar(&options.duration, "duration", 28*time.Second, "duration of the open loop")
	flag.DurationVar(&options.eventEnd, "event-end", 11*time.Second, "end of the surge or the fault, which starts at 3s")
	flag.DurationVar(&options.tryTimeout, "try-timeout", time.Second, "timeout of a dial or a request, which closes its connection")
	flag.BoolVar(&options.isCheckout, "checkout", false, "make half of the arrivals availability reads, and the others holds that are then confirmed")
	workerPlan := flag.String("worker", "", "internal: the plan of a load process, as JSON")
	flag.Parse()
	var err error
	if *workerPlan != "" {
		err = runWorker(*workerPlan)
	} else {
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		err = runBenchmark(ctx, options)
		stop()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "surge:", err)
		os.Exit(1)
	}
}

func (options options) validate() error {
	switch {
	case !slices.Contains([]string{"http", "tls", "proxy"}, options.entrance) || !slices.Contains([]string{"", "kill", "pause"}, options.fault):
		return fmt.Errorf("entrance=%q must be http, tls or proxy, and fault=%q kill or pause", options.entrance, options.fault)
	case options.nodeCount < 3 || options.nodeCount+3 > runtime.NumCPU():
		return fmt.Errorf("nodes=%d must be at least 3, and leave 3 of core_count=%d", options.nodeCount, runtime.NumCPU())
	case options.load <= 0 || options.factor <= 0 || options.tryTimeout <= 0:
		return fmt.Errorf("load=%v, factor=%v and try-timeout=%v must be positive", options.load, options.factor, options.tryTimeout)
	case options.connectionCount < callersPerNode*options.nodeCount || options.duration < options.eventEnd+time.Second || options.eventEnd < eventStart+time.Second:
		return fmt.Errorf("connections=%d must be at least %d, and event-end=%v from 4s to 1s below duration=%v", options.connectionCount, callersPerNode*options.nodeCount, options.eventEnd, options.duration)
	}
	return nil
}

func runBenchmark(ctx context.Context, options options) (err error) {
	if err := options.validate(); err != nil {
		return err
	}
	site := &site{options: options}
	defer func() { err = errors.Join(err, site.stopAndDelete()) }()
	if err := site.start(ctx); err != nil {
		return err
	}
	calibration, err := site.runLoad(ctx, site.makePlan(calibrationDuration))
	if err != nil {
		return err
	}
	capacity := calibration.getGoodput(time.Second, calibrationDuration)
	if capacity == 0 {
		return fmt.Errorf("no call of the closed loop succeeded: results=%v", calibration.Kinds[kindOrder].ResultCounts)
	}
	plan := site.makePlan(options.duration)
	arrivalCapacity := capacity
	if options.isCheckout {
		arrivalCapacity /= 1.5 // Half of the arrivals cause two calls.
	}
	plan.Rate, plan.SurgeRate = options.load*arrivalCapacity, options.factor*arrivalCapacity
	var faults errgroup.Group
	if options.fault != "" {
		plan.SurgeRate = plan.Rate
		faults.Go(func() error { return site.injectFault(plan.StartAt) })
	}
	result, err := site.runLoad(ctx, plan)
	if err = errors.Join(err, faults.Wait()); err != nil {
		return err
	}
	result.printReport(capacity, plan)
	return site.checkAudits(ctx, calibration.GrantedCount+result.GrantedCount, calibration.UndecidedCount+result.UndecidedCount)
}
