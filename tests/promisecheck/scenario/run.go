package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/check"
	"github.com/escrowd/escrowd/tests/promisecheck/cluster"
	"github.com/escrowd/escrowd/tests/promisecheck/goclient"
	"github.com/escrowd/escrowd/tests/promisecheck/record"
	"github.com/escrowd/escrowd/tests/promisecheck/traffic"
)

// Options configures the run of a scenario.
type Options struct {
	Binary, OldBinary string
	// NextBinary is used only by RollingUpgrade.
	NextBinary string
	Seed       uint64
	// RoundCount is the length of the random scenarios.
	RoundCount      int
	OrdersPerSecond int
	ProgressTimeout time.Duration
}

// run is one execution of a scenario. As in a test, a step that fails ends the script's goroutine.
type run struct {
	ctx       context.Context
	options   Options
	directory string
	recorder  record.Recorder
	cluster   cluster.Cluster
	// One of dev and deployment is set, and equals cluster.
	dev           *cluster.Dev
	deployment    *cluster.Deployment
	proxies       *cluster.Proxies
	sites         []cluster.Site
	isOnOldBinary bool
	// hasDisaster is set once the script has lost or restored several disks of a shard, which may halt it.
	hasDisaster     bool
	hasRemoteWrites bool
	nodeStates      map[string]nodeState
	isSlow          map[string]bool
	statusDriver    *traffic.HTTPDriver
	client          *traffic.Client
	load            *traffic.Load
	lastAction      string
	err             error
}

// Execute runs the scenario in an empty directory, and leaves record.jsonl and the cluster's files there.
// The error describes a step that failed; the report is valid also then.
func (scenario Scenario) Execute(ctx context.Context, directory string, options Options) (check.Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	run := &run{ctx: ctx, options: options, directory: directory, nodeStates: map[string]nodeState{}, isSlow: map[string]bool{}}
	stallErr := make(chan error, 1)
	go func() { stallErr <- run.recordStalls(directory) }()
	var script sync.WaitGroup
	script.Go(func() {
		run.startCluster(scenario, filepath.Join(directory, "cluster"))
		scenario.script(run)
		run.expectProgress()
		run.stopLoad()
		run.logAction("read back")
		run.requireSuccess(run.client.ReadBack(ctx, run.recorder.GetRecord().Calls, run.getRequestTimeout()))
		if !run.hasDisaster {
			run.requireSuccess(checkForHalts(filepath.Join(directory, "cluster", "logs")))
		}
	})
	script.Wait()
	cancel()
	run.err = errors.Join(run.err, <-stallErr)
	run.releaseResources()

	result := run.recorder.GetRecord()
	report := check.VerifyRecord(result, check.Options{ProgressTimeout: options.ProgressTimeout, IsPartial: run.err != nil, HasVersions: true})
	return report, errors.Join(run.err, result.WriteFile(filepath.Join(directory, "record.jsonl")))
}

func (run *run) startCluster(scenario Scenario, directory string) {
	run.logAction("create the cluster")
	var credentials traffic.Credentials
	var err error
	run.sites, run.isOnOldBinary = scenario.sites, scenario.IsUpgrade
	binary := run.options.Binary
	if scenario.IsUpgrade {
		binary = run.options.OldBinary
	}
	if scenario.sites == nil {
		run.dev, err = cluster.StartDev(run.ctx, binary, directory, cmp.Or(scenario.brokerCount, cluster.DevSites[0].ShardCount))
		run.requireSuccess(err)
		run.cluster, run.sites = run.dev, cluster.DevSites
		for _, node := range run.dev.ListNodes() {
			run.nodeStates[node.Name] = running
		}
	} else {
		var initFlags []string
		if !scenario.IsUpgrade { // Earlier releases lack the flag.
			initFlags = []string{"--event-retention", "0s"} // It counts as minEventRetention.
		}
		run.deployment, err = cluster.CreateDeployment(run.ctx, binary, directory, scenario.sites, initFlags...)
		run.requireSuccess(err)
		run.cluster = run.deployment
		credentials = run.readCredentials("admin")
		run.startStoppedNodes()
		run.requireSuccess(run.deployment.Bootstrap())
	}
	run.statusDriver = traffic.NewHTTPDriver(credentials)
	run.waitUntilReady()
	run.connectClient(credentials)
	run.createPool(probePool, probePoolLimit)
}

// writeOnlyDriver leaves reads to the other drivers. The Go client reads an id with a slash through a query parameter,
// which the first release ignores.
type writeOnlyDriver struct{ traffic.Driver }

func (driver writeOnlyDriver) SupportsOperation(operation record.Operation) bool {
	return !operation.IsRead() && driver.Driver.SupportsOperation(operation)
}

func (run *run) connectClient(credentials traffic.Credentials) {
	endpoints := run.listEndpoints(run.listNodes(running)...)
	goDriver, err := goclient.Connect(run.ctx, endpoints, credentials)
	run.requireSuccess(err)
	if run.isOnOldBinary { // The old binary has no stream.
		run.client = traffic.NewClient(&run.recorder, endpoints, credentials, writeOnlyDriver{goDriver})
	} else {
		run.client = traffic.NewClient(&run.recorder, endpoints, credentials, goDriver, traffic.NewStreamDriver(credentials))
		run.startProxies(run.directory, endpoints, credentials)
	}
}

func (run *run) closeClient() {
	run.stopLoad()
	if run.client != nil {
		run.client.Close()
	}
	if run.proxies != nil {
		run.err = errors.Join(run.err, run.proxies.Close())
	}
	run.client, run.proxies = nil, nil
}

func (run *run) releaseResources() {
	run.closeClient()
	if run.cluster != nil {
		run.err = errors.Join(run.err, run.cluster.Close())
	}
}

func (run *run) readCredentials(role string) traffic.Credentials {
	credentials, err := traffic.ReadCredentials(run.deployment.GetCredentialPaths(role))
	run.requireSuccess(err)
	return credentials
}

// startLoad returns when orders are in every stage of their lifecycle.
func (run *run) startLoad() {
	run.logAction("start the load")
	var err error
	run.load, err = run.client.StartLoad(run.ctx, traffic.Workload{
		PoolPrefix: "load", OrdersPerSecond: run.options.OrdersPerSecond, Seed: run.options.Seed, Timeout: run.getRequestTimeout(),
		IsBasic: run.isOnOldBinary, HasRemoteWrites: run.hasRemoteWrites, ReusesIDs: !run.isOnOldBinary,
	})
	run.requireSuccess(err)
	run.sleepFor(time.Second)
}

func (run *run) stopLoad() {
	if run.load != nil {
		run.load.Stop()
		run.load = nil
	}
}

// getRequestTimeout exceeds ProgressTimeout, so that the record of an abandoned request shows the violation.
func (run *run) getRequestTimeout() time.Duration { return run.options.ProgressTimeout + 2*time.Second }

func (run *run) sleepFor(duration time.Duration) {
	run.requireSuccess(traffic.Sleep(run.ctx, duration))
}

func (run *run) logAction(format string, arguments ...any) {
	run.lastAction = fmt.Sprintf(format, arguments...)
	run.recorder.AddEvent(record.Action, record.GetTime(), run.lastAction)
}

func (run *run) requireSuccess(err error) {
	if err != nil {
		run.err = fmt.Errorf("after %q: %w", run.lastAction, err)
		runtime.Goexit()
	}
}
