package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
)

const (
	statusInterval = 170 * time.Millisecond
	phaseDuration  = 5 * time.Second
	// hotFraction of the attempts go to the first pool, from the first site.
	hotFraction = 0.4
)

var (
	attemptRate    = flag.Int("rate", 33_333, "copies: attempts per second")
	remoteFraction = flag.Float64("remote-fraction", 0.1, "copies: the part of the attempts that are holds with a remotely durable confirm, in that phase")
	cutDuration    = flag.Duration("cut", 3*time.Minute, "copies: the cut whose backlog is built, at the highest rate")
)

// waitSamples is safe for concurrent additions.
type waitSamples struct {
	mutex sync.Mutex
	waits []time.Duration
}

func (samples *waitSamples) addWait(startedAt time.Time) {
	wait := time.Since(startedAt)
	samples.mutex.Lock()
	defer samples.mutex.Unlock()
	samples.waits = append(samples.waits, wait)
}

func (samples *waitSamples) getP99Millis() float64 {
	if slices.Sort(samples.waits); len(samples.waits) == 0 {
		return 0
	}
	return samples.waits[len(samples.waits)*99/100].Seconds() * 1000
}

func (bed *testbed) drawAttempt() (*client.Client, client.GrantRequest) {
	siteIndex, poolIndex := 0, 0
	if rand.Float64() >= hotFraction {
		siteIndex, poolIndex = rand.IntN(*siteCount), 1+rand.IntN(1+rand.IntN(*poolCount-1))
	}
	sender := bed.clients[siteIndex]
	return sender, client.GrantRequest{ID: sender.MakeID(fmt.Sprintf("%016x", rand.Uint64())), Pool: formatPoolName(poolIndex), Quantity: 2}
}

// runOpenLoop sends attempts until observe returns. Each must be granted.
func (bed *testbed) runOpenLoop(ctx context.Context, confirmedFraction float64, observe func() error) (grantP99, confirmP99 float64, err error) {
	var calls errgroup.Group
	var grants, confirms waitSamples
	observed := make(chan error, 1)
	go func() { observed <- observe() }()
	for arrivalAt := time.Now(); len(observed) == 0; arrivalAt = arrivalAt.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(*attemptRate))) {
		time.Sleep(time.Until(arrivalAt))
		calls.Go(func() error {
			sender, request := bed.drawAttempt()
			if rand.Float64() < confirmedFraction {
				request.TTL = time.Hour
			}
			_, err := sender.Grant(ctx, request)
			if grants.addWait(arrivalAt); err == nil && request.TTL > 0 {
				defer confirms.addWait(time.Now())
				_, err = sender.ConfirmWithDurability(ctx, request.ID, client.DurabilityRemote)
			}
			return err
		})
	}
	err = errors.Join(calls.Wait(), <-observed)
	return grants.getP99Millis(), confirms.getP99Millis(), err
}

func (bed *testbed) measureCopies(ctx context.Context) error {
	if err := bed.createPools(ctx, func(int) int64 { return ampleLimit }); err != nil {
		return err
	}
	if _, err := bed.waitForCopies(ctx, 0); err != nil {
		return err
	}
	for _, confirmedFraction := range []float64{0, *remoteFraction} {
		var maxLag time.Duration
		grantP99, confirmP99, err := bed.runOpenLoop(ctx, confirmedFraction, func() (err error) {
			for startedAt := time.Now(); err == nil && time.Since(startedAt) < phaseDuration; time.Sleep(statusInterval) {
				var lag time.Duration
				lag, _, err = bed.readMaxLag(ctx)
				maxLag = max(maxLag, lag)
			}
			return err
		})
		if err != nil {
			return err
		}
		fmt.Printf("remote_fraction=%g grant_p99_ms=%.2f confirm_p99_ms=%.2f max_lag=%v\n", confirmedFraction, grantP99, confirmP99, maxLag)
	}
	return bed.measureCatchUp(ctx)
}

// measureCatchUp cuts off every site, so that no shard moves its copy.
func (bed *testbed) measureCatchUp(ctx context.Context) (err error) {
	for siteIndex := range *siteCount {
		err = errors.Join(err, bed.cutOffSite(siteIndex))
	}
	err = cmp.Or(err, runClosedLoop(int(cutDuration.Seconds())**attemptRate, 8000, func(int) error {
		sender, request := bed.drawAttempt()
		_, err := sender.Grant(ctx, request)
		return err
	}))
	if err != nil {
		return err
	}
	time.Sleep(2 * time.Second) // The nodes finish the checkpoints of that burst.
	bed.HealAllLinks()
	healedAt, backlogBytes := time.Now(), int64(0)
	grantP99, _, err := bed.runOpenLoop(ctx, 0, func() (err error) {
		backlogBytes, err = bed.waitForCopies(ctx, time.Second)
		return err
	})
	fmt.Printf("backlog_mb=%d catch_up_s=%.1f grant_p99_ms=%.2f\n", backlogBytes/1e6, time.Since(healedAt).Seconds(), grantP99)
	return err
}
