// Command peers starts escrowd or a peer system on loopback and measures durable, idempotent
// "buy quantity units of pool" decisions. Every run uses new processes and empty storage.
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
)

// options holds the parameters of one run.
type options struct {
	label, system                  string
	binaryDirectory, dataDirectory string
	basePort, copyCount            int
	timeout                        time.Duration

	callerCount, batchSize, poolCount int
	capacity, preloadCount            int64
	hotShare                          float64
	warmupDuration, windowDuration    time.Duration
	holdTTL                           time.Duration
	paidShare                         float64

	workloadPath          string
	cutStart, cutDuration time.Duration

	escrowdMode            string
	escrowdThreadCount     int
	valkeyIOThreadCount    int
	valkeyAckInterval      time.Duration
	tigerBeetleClientCount int
}

var measureFuncByCommand = map[string]func(context.Context, *options, *processGroup) ([]row, error){
	"throughput": measureThroughput,
	"regions":    measureRegions,
}

func main() {
	if err := runCommand(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func runCommand(arguments []string) error {
	if len(arguments) == 1 && arguments[0] == "report" {
		return writeReport(os.Stdout, os.Stdin)
	}
	if len(arguments) == 0 || measureFuncByCommand[arguments[0]] == nil {
		return errors.New("usage: peers throughput|regions [-help] FLAG... >>RESULTS, or peers report <RESULTS")
	}
	options := parseOptions(arguments[0], arguments[1:])
	if err := options.validate(); err != nil {
		return err
	}
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stopSignals()
	ctx, cancel := context.WithTimeout(ctx, options.timeout)
	defer cancel()
	processes, err := newProcessGroup(options.binaryDirectory, options.dataDirectory)
	if err != nil {
		return err
	}
	defer processes.stopAll()
	rows, err := measureFuncByCommand[arguments[0]](ctx, options, processes)
	if err != nil {
		return fmt.Errorf("system=%s: %w%s", options.system, err, processes.readLogTails())
	}
	return writeRows(os.Stdout, rows)
}

func parseOptions(command string, arguments []string) *options {
	options := &options{}
	flags := flag.NewFlagSet(command, flag.ExitOnError)
	flags.StringVar(&options.label, "label", "run", "name of the row in the report")
	flags.StringVar(&options.system, "system", "escrowd", "escrowd, postgres, valkey or tigerbeetle")
	flags.StringVar(&options.binaryDirectory, "binary-directory", "", "directory of the system's executables (default: search PATH)")
	flags.StringVar(&options.dataDirectory, "data-directory", os.TempDir(), "parent of the temporary data directory, on the file system under test")
	flags.IntVar(&options.basePort, "base-port", 26000, "first of up to 100 loopback ports")
	flags.IntVar(&options.copyCount, "copies", 3, "copies of the data: 3, acknowledged after two fsyncs, or 1")
	flags.DurationVar(&options.timeout, "timeout", 10*time.Minute, "limit on the whole run")
	flags.IntVar(&options.callerCount, "callers", 256, "concurrent closed-loop callers; for regions, the sessions of a peer")
	flags.IntVar(&options.batchSize, "batch", 1, "throughput: requests per call")
	flags.IntVar(&options.poolCount, "pools", 400, "throughput: number of pools")
	flags.Int64Var(&options.capacity, "capacity", 60_000, "throughput: units per pool")
	flags.Float64Var(&options.hotShare, "hot-share", 0.4, "throughput: fraction of the requests that go to pool 0")
	flags.DurationVar(&options.holdTTL, "hold-ttl", 0, "throughput: make each purchase a hold of this many whole seconds, which should be below the warm-up; 0 for permanent grants")
	flags.Float64Var(&options.paidShare, "paid-share", 0.57, "throughput: fraction of the holds that a second call confirms; the others expire")
	flags.Int64Var(&options.preloadCount, "preload", 0, "throughput: outcomes to store first; for escrowd, also measures memory and a restart")
	flags.DurationVar(&options.warmupDuration, "warmup", time.Second, "throughput: load before the window")
	flags.DurationVar(&options.windowDuration, "duration", 5*time.Second, "throughput: measurement window")
	flags.StringVar(&options.workloadPath, "workload", "", "regions: workload file with the sites, round trips, pools and arrivals")
	flags.DurationVar(&options.cutStart, "cut-start", 12*time.Second, "regions: time at which site 0 is cut off from the others")
	flags.DurationVar(&options.cutDuration, "cut-duration", 5*time.Second, "regions: duration of the cut")
	flags.StringVar(&options.escrowdMode, "escrowd-mode", modeClient, "client (the Go client, with its Batch if batch is above 1), hashed (the same with MakeID), shard (POST /v1/batch with ids of the node's shard), home (hashed ids, to each one's leader) or any (to any node)")
	flags.IntVar(&options.escrowdThreadCount, "escrowd-threads", 0, "GOMAXPROCS of each node; 0 for the default of escrowd dev")
	flags.IntVar(&options.valkeyIOThreadCount, "valkey-io-threads", 1, "io-threads of the Valkey primary")
	flags.DurationVar(&options.valkeyAckInterval, "valkey-ack-interval", 0, "interval between extra requests for replica acknowledgements; 0 disables")
	flags.IntVar(&options.tigerBeetleClientCount, "tigerbeetle-clients", 1, "client sessions shared by the callers; each coalesces concurrent calls")
	_ = flags.Parse(arguments) // ExitOnError handles the error.
	return options
}

func (options *options) validate() error {
	switch {
	case startFuncBySystem[options.system] == nil:
		return fmt.Errorf("system=%q is not in this build; tigerbeetle needs the build tag of that name", options.system)
	case options.copyCount != 1 && options.copyCount != 3:
		return fmt.Errorf("copies=%d must be 1 or 3", options.copyCount)
	case min(options.callerCount, options.batchSize, options.poolCount, options.tigerBeetleClientCount) < 1:
		return fmt.Errorf("callers=%d, batch=%d, pools=%d and tigerbeetle-clients=%d must be positive",
			options.callerCount, options.batchSize, options.poolCount, options.tigerBeetleClientCount)
	case options.capacity < 1 || options.windowDuration <= 0:
		return fmt.Errorf("capacity=%d and duration=%s must be positive", options.capacity, options.windowDuration)
	case !(min(options.hotShare, options.paidShare) >= 0 && max(options.hotShare, options.paidShare) <= 1):
		return fmt.Errorf("hot-share=%v and paid-share=%v must be from 0 to 1", options.hotShare, options.paidShare)
	case options.holdTTL < 0 || options.holdTTL%time.Second != 0:
		return fmt.Errorf("hold-ttl=%s must be 0 or a positive number of whole seconds", options.holdTTL)
	case options.holdTTL > 0 && options.system != "escrowd" && options.system != "tigerbeetle":
		return fmt.Errorf("system=%s has no holds, so hold-ttl=%s must be 0", options.system, options.holdTTL)
	}
	return nil
}
