package main

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/internal/tools/workload"
)

const (
	// peerSiteIndex is the site that holds a single-region peer, and the site that is cut off.
	peerSiteIndex = 0
	// cutMargin keeps attempts that are in progress when the cut starts out of the waits.
	cutMargin = time.Second
	// replayStride selects the attempts that are replayed after the run.
	replayStride = 200
)

// deployment is a system as the clients of several sites reach it.
type deployment struct {
	system system
	// decideFuncs is indexed by site. Each is safe for concurrent use.
	decideFuncs []decideFunc
	// setCut cuts or heals all links of peerSiteIndex.
	setCut func(isCut bool) error
}

// siteAttempt is one buy attempt. Its times run from the start of the traffic.
type siteAttempt struct {
	decidedBatch
	siteIndex         int
	arrival, response time.Duration
}

// measureRegions sends the buy attempts of a workload file in an open loop. It leaves out the file's
// releases, holds, duplicates, bare ids and faults, which the peers' drivers do not implement.
func measureRegions(ctx context.Context, options *options, processes *processGroup) ([]row, error) {
	file, err := workload.Load(options.workloadPath)
	if err != nil {
		return nil, err
	}
	if options.cutStart <= cutMargin || options.cutDuration <= 0 || options.cutStart+options.cutDuration > file.Duration.GetDuration() {
		return nil, fmt.Errorf("cut-start=%s and cut-duration=%s must lie between %s and duration_s=%v",
			options.cutStart, options.cutDuration, cutMargin, file.Duration)
	}
	deploy := deployPeer
	if options.system == "escrowd" {
		deploy = deployEscrowd
	}
	deployment, err := deploy(ctx, options, processes, file)
	if err != nil {
		return nil, err
	}
	attempts, cut, err := deployment.sendAttempts(ctx, options, file.MakePlan(workload.Whole).Attempts)
	if err != nil {
		return nil, err
	}
	if err := deployment.checkResponses(ctx, attempts, file.ListLimits()); err != nil {
		return nil, err
	}
	metrics, err := summarizeAttempts(attempts, file.Cluster.SiteCount, options.cutStart-cutMargin, cut)
	return []row{{options.label, metrics}}, err
}

func deployPeer(ctx context.Context, options *options, processes *processGroup, file *workload.Workload) (*deployment, error) {
	system, err := startFuncBySystem[options.system](ctx, options, processes, file.ListLimits())
	if err != nil {
		return nil, err
	}
	sessions, err := openSessions(ctx, system, options.callerCount)
	if err != nil {
		return nil, err
	}
	decide, links := shareSessions(sessions), &remoteLinks{}
	deployment := &deployment{system: system, setCut: links.setCut, decideFuncs: []decideFunc{peerSiteIndex: decide}}
	for siteIndex := 1; siteIndex < file.Cluster.SiteCount; siteIndex++ {
		deployment.decideFuncs = append(deployment.decideFuncs, links.wrapSession(decide, file.Cluster.GetRoundTrip(siteIndex, peerSiteIndex)))
	}
	return deployment, nil
}

// remoteLinks delays calls in the driver. This is the peer's best case: exactly one round trip to an
// application server beside the database, with no handshake, no window and no backoff after a cut.
type remoteLinks struct {
	// healed is nil outside a cut, and is closed when the cut ends.
	healed atomic.Pointer[chan struct{}]
}

func (links *remoteLinks) setCut(isCut bool) error {
	if isCut {
		links.healed.Store(new(make(chan struct{})))
	} else {
		close(*links.healed.Swap(nil))
	}
	return nil
}

func (links *remoteLinks) wrapSession(decide decideFunc, roundTrip time.Duration) decideFunc {
	crossLink := func(ctx context.Context) error {
		if healed := links.healed.Load(); healed != nil {
			select {
			case <-*healed:
			case <-ctx.Done():
			}
		}
		return sleepUntil(ctx, time.Now().Add(roundTrip/2))
	}
	return func(ctx context.Context, requests []buyRequest, outcomes []bool) error {
		if err := crossLink(ctx); err != nil {
			return err
		}
		if err := decide(ctx, requests, outcomes); err != nil {
			return err
		}
		return crossLink(ctx)
	}
}

// interval runs from the start of the traffic.
type interval struct{ start, end time.Duration }

// sendAttempts returns when every attempt has a response. cut is the time in which all links were cut.
func (deployment *deployment) sendAttempts(ctx context.Context, options *options, plan []workload.Attempt) (attempts []siteAttempt, cut interval, err error) {
	attempts = make([]siteAttempt, len(plan))
	group, ctx := errgroup.WithContext(ctx)
	startTime := time.Now()
	group.Go(func() error {
		if err := sleepUntil(ctx, startTime.Add(options.cutStart)); err != nil {
			return err
		}
		if err := deployment.setCut(true); err != nil {
			return err
		}
		cut.start = time.Since(startTime)
		if err := sleepUntil(ctx, startTime.Add(options.cutStart+options.cutDuration)); err != nil {
			return err
		}
		cut.end = time.Since(startTime)
		return deployment.setCut(false)
	})
	group.Go(func() error {
		for index, planned := range plan {
			if err := sleepUntil(ctx, startTime.Add(planned.Arrival)); err != nil {
				return err
			}
			attempt := &attempts[index]
			*attempt = siteAttempt{decidedBatch: newBatch(1), siteIndex: int(planned.Site), arrival: planned.Arrival}
			attempt.requests[0] = buyRequest{id: generateID(time.Now()), poolIndex: int(planned.Pool), quantity: planned.Quantity}
			group.Go(func() error {
				err := deployment.decideFuncs[attempt.siteIndex](ctx, attempt.requests, attempt.outcomes)
				attempt.response = time.Since(startTime)
				return err
			})
		}
		return nil
	})
	err = group.Wait()
	return attempts, cut, err
}

func (deployment *deployment) checkResponses(ctx context.Context, attempts []siteAttempt, limits []int64) error {
	total := make(tally, len(limits))
	var replays errgroup.Group
	for index, attempt := range attempts {
		total.addOutcome(attempt.requests[0], attempt.outcomes[0])
		if index%replayStride == 0 {
			replays.Go(func() error { return attempt.checkReplay(ctx, deployment.decideFuncs[attempt.siteIndex]) })
		}
	}
	if err := replays.Wait(); err != nil {
		return err
	}
	return total.checkConservation(ctx, deployment.system, limits)
}

// summarizeAttempts reports the waits of the attempts that arrive before waitsEnd, and the share of
// the units requested at the remote sites during the cut that were sold before it ended.
func summarizeAttempts(attempts []siteAttempt, siteCount int, waitsEnd time.Duration, cut interval) ([]metric, error) {
	waitsBySite := make([][]time.Duration, siteCount)
	var requestedUnits, soldUnits float64
	for _, attempt := range attempts {
		if attempt.arrival < waitsEnd {
			waitsBySite[attempt.siteIndex] = append(waitsBySite[attempt.siteIndex], attempt.response-attempt.arrival)
		}
		if attempt.siteIndex != peerSiteIndex && attempt.arrival >= cut.start && attempt.arrival < cut.end {
			quantity := float64(attempt.requests[0].quantity)
			if requestedUnits += quantity; attempt.outcomes[0] && attempt.response < cut.end {
				soldUnits += quantity
			}
		}
	}
	if requestedUnits == 0 {
		return nil, fmt.Errorf("no attempt arrived at a remote site from %s to %s", cut.start, cut.end)
	}
	var metrics []metric
	for siteIndex, waits := range waitsBySite {
		if len(waits) == 0 {
			return nil, fmt.Errorf("no attempt arrived at site=%d before %s", siteIndex, waitsEnd)
		}
		metrics = append(metrics, metric{Name: fmt.Sprintf("p50_s%d", siteIndex), Value: computePercentileMillis(waits, 50)})
	}
	return append(metrics,
		metric{Name: "p99_s0", Value: computePercentileMillis(waitsBySite[peerSiteIndex], 99)},
		metric{Name: "p99_others", Value: computePercentileMillis(slices.Concat(waitsBySite[1:]...), 99), ShowsRange: true},
		metric{Name: "cut_sold%", Value: 100 * soldUnits / requestedUnits, ShowsRange: true},
	), nil
}
