// Package bench runs a workload against a cluster: it sets up the pools, drives the load and the
// faults, checks the history and reports the figures.
package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/escrowd/escrowd/internal/tools/history"
	"github.com/escrowd/escrowd/internal/tools/loadgen"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

const (
	startDelay = 250 * time.Millisecond
	// earlyExpiry allows for the rounding of expiry times and the clocks of a shard's replicas.
	earlyExpiry = 100 * time.Millisecond
	// ordinaryResolution is the resolution at which a part's record describes ordinary pools.
	ordinaryResolution = time.Second
)

// Observer is told what happens during a run, from several goroutines.
type Observer interface {
	// ReportEvent announces a phase of the run or a fault.
	ReportEvent(text string)
	// ReportSecond is called shortly after each second of traffic.
	ReportSecond(index int, second *loadgen.SecondMeasurements)
}

// Run holds the parameters of one run, or of one part of it.
type Run struct {
	Cluster  *Cluster
	Workload *workload.Workload
	Part     workload.Part
	Observer Observer
	loadgen.Options
	// DrainTimeout bounds the wait for responses after the last arrival and the last fault, and the
	// wait for each later call.
	DrainTimeout time.Duration
	// Start is the common start time of the parts. The zero value means as soon as possible.
	Start time.Time
	// ClockSkew is the largest error of a load machine's clock.
	ClockSkew time.Duration
	// HasExternalFaults says that another tool injects faults, so the workload's are not applied.
	HasExternalFaults bool

	generator *loadgen.Generator
}

// Execute does a whole run on one machine.
func (run *Run) Execute(ctx context.Context) (*Report, error) {
	if err := errors.Join(run.checkCluster(), run.checkFaults()); err != nil {
		return nil, err
	}
	if err := run.CreatePools(ctx); err != nil {
		return nil, err
	}
	record, err := run.SendPart(ctx)
	if err != nil {
		return nil, err
	}
	audits, err := run.AuditPools(ctx)
	if err != nil {
		return nil, err
	}
	run.Observer.ReportEvent("checking the history")
	return MergeRecords([]*Record{record, audits})
}

func (run *Run) checkCluster() error {
	if actual, expected := len(run.Cluster.Cluster.Sites), run.Workload.Cluster.SiteCount; actual != expected {
		return fmt.Errorf("the workload has cluster.sites=%d, but the cluster has sites=%d", expected, actual)
	}
	return nil
}

// SendPart sends the traffic of run.Part, reads its ids back and checks them.
func (run *Run) SendPart(ctx context.Context) (*Record, error) {
	if err := errors.Join(run.checkCluster(), run.checkFaults()); err != nil {
		return nil, err
	}
	run.EnsureDefaults(run.Part)
	plan := run.Cluster.MakePlan(run.Workload, run.Part)
	record := run.newRecord()
	record.Parts, record.Ideal, record.Driver = []workload.Part{run.Part}, plan.Pools, run.Driver
	record.IDKind = run.IDKind
	record.Floor = run.Cluster.measurePartFloor(ctx, run.Part)
	var err error
	run.generator, err = loadgen.NewGenerator(ctx, loadgen.Config{Part: run.Part, Target: &run.Cluster.Target, Workload: run.Workload, Plan: plan, Options: run.Options})
	if err != nil {
		return nil, err
	}
	if record.Start, err = run.selectStart(ctx); err != nil {
		return nil, err
	}
	run.generator.SetStart(record.Start)
	run.Observer.ReportEvent(fmt.Sprintf("sending %d attempts in %v s", len(plan.Attempts), run.Workload.Duration))
	if err := run.driveTraffic(ctx, record); err != nil {
		return nil, err
	}

	run.Observer.ReportEvent("reading every id back")
	unverifiedIDCount, err := run.generator.ReadBack(ctx, run.DrainTimeout)
	if err != nil {
		record.Problems = append(record.Problems, err.Error())
	}
	record.Problems = append(record.Problems, run.Cluster.listExitedNodes()...)
	record.Summary = run.summarizeHistory(plan)
	record.Summary.Verdict.UnverifiedIDCount = unverifiedIDCount
	return record, ctx.Err()
}

// getStopTime returns the time of the run at which the parts stop waiting for responses.
func (run *Run) getStopTime() time.Duration {
	lastEvent := run.Workload.Duration
	for _, fault := range run.listOwnFaults() {
		lastEvent = max(lastEvent, fault.Start+fault.Duration)
	}
	for _, stream := range run.Workload.Streams {
		lastEvent = max(lastEvent, *stream.End+stream.HoldTTL*3/2) // An extension adds half a TTL.
	}
	return lastEvent.GetDuration() + loadgen.ExpiryDelay + run.DrainTimeout
}

// driveTraffic runs the load, the faults and the monitors, and returns once all have ended.
func (run *Run) driveTraffic(ctx context.Context, record *Record) error {
	var group sync.WaitGroup
	var faultErr error
	monitorCtx, stopMonitors := context.WithCancel(ctx)
	group.Go(func() { faultErr = run.injectFaults(ctx, run.listOwnFaults()) })
	group.Go(func() { record.Usage = run.monitorUsage(monitorCtx) })
	if run.Start.IsZero() { // The machines of a split run are sampled by SampleMachine.
		group.Go(func() { record.Machines = []Machine{run.sampleOwnMachine(monitorCtx, record.Start)} })
	}
	group.Go(func() {
		// The delay lets most attempts of the second finish.
		for index := 0; run.sleepUntil(monitorCtx, time.Duration(index+1)*time.Second+400*time.Millisecond); index++ {
			run.Observer.ReportSecond(index, run.generator.CopySecond(index))
		}
	})
	record.Measurements = *run.generator.SendTraffic(run.getStopTime())
	record.TrafficEnd = time.Now()
	// Other parts may still have attempts in progress, which the read-back would disturb.
	run.sleepUntil(ctx, run.Workload.Duration.GetDuration()+500*time.Millisecond)
	stopMonitors()
	group.Wait()
	return errors.Join(ctx.Err(), faultErr)
}

// sleepUntil waits for a time of the run, and reports whether it came before the end of ctx.
func (run *Run) sleepUntil(ctx context.Context, at time.Duration) bool {
	return sleepFor(ctx, at-run.generator.GetElapsed())
}

func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

func (run *Run) summarizeHistory(plan *workload.Plan) *history.Summary {
	options := history.Options{EarlyExpiry: earlyExpiry + run.ClockSkew, ClockSkew: run.ClockSkew, Resolution: run.ClockSkew}
	if options.OpeningError = options.EarlyExpiry; run.Cluster.Directory != "" {
		options.OpeningError = time.Millisecond // The nodes have this machine's clock.
	}
	if len(run.listOwnFaults()) == 0 && !run.HasExternalFaults {
		options.LateExpiry = loadgen.ExpiryDelay
	}
	options.ChecksStatuses = slices.ContainsFunc(run.Workload.Streams, func(stream workload.Stream) bool { return stream.ReadsPerAttempt > 0 })
	summarizer := history.NewSummarizer(options)
	for status := range run.generator.RangeStatuses() {
		summarizer.AddStatus(status)
	}
	for _, calls := range run.generator.ListCalls() {
		summarizer.Add(calls)
	}
	summary := summarizer.Finish()
	for index, pool := range plan.Pools {
		if !pool.IsHot && run.Part != workload.Whole {
			summary.Coarsen(uint32(index), ordinaryResolution)
		}
	}
	return summary
}
