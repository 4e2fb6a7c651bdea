package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/client"
)

const (
	maxWait = time.Second
	// steadyDuration is the length of the first phase, and the time for which load continues after a recovery.
	steadyDuration  = 5 * time.Second
	recoveryTimeout = 90 * time.Second
	pollInterval    = 100 * time.Millisecond
)

type phase struct {
	name              string
	expectedTermCount uint64
	run               func(context.Context) error
}

// measureFailover fails if a call waits over maxWait, or if a phase starts more terms than it does on an empty site.
func (site *site) measureFailover(ctx context.Context) (err error) {
	if err := site.createState(ctx); err != nil {
		return err
	}
	name := site.getNode(0).Name
	killNode := func(ctx context.Context) error {
		return errors.Join(site.cluster.KillNode(name), sleepFor(ctx, site.downtime))
	}
	restartNode := func(ctx context.Context) error {
		return errors.Join(site.cluster.StartNode(name), site.waitUntilRecovered(ctx), sleepFor(ctx, steadyDuration))
	}
	fmt.Printf("%-8s %9s %8s %7s %9s %9s %10s\n", "phase", "seconds", "calls", "failed", "p99 ms", "max ms", "new terms")
	for _, phase := range []phase{
		{"steady", 0, func(ctx context.Context) error { return sleepFor(ctx, steadyDuration) }},
		{"kill", 1, killNode},
		{"restart", 1, restartNode},
		{"kill", 1, killNode},
		// A follower that has lost its log raises the term of each other shard, whose leader is then elected again.
		{"rebuild", 1 + 2*(nodeCount-1), func(ctx context.Context) error { return errors.Join(site.cluster.WipeNode(name), restartNode(ctx)) }},
	} {
		if phaseErr := site.measurePhase(ctx, phase); phaseErr != nil {
			err = errors.Join(err, fmt.Errorf("phase=%s: %w", phase.name, phaseErr))
		}
	}
	return err
}

func (site *site) measurePhase(ctx context.Context, phase phase) error {
	termSumBefore, err := site.sumTerms(ctx)
	if err != nil {
		return err
	}
	startedAt := time.Now()
	result, runErr := site.runUnderLoad(ctx, phase.run)
	termSumAfter, err := site.sumTerms(ctx)
	if err != nil {
		return errors.Join(runErr, err)
	}
	callCount, termCount := len(result.waits), termSumAfter-termSumBefore
	p99, longest := result.getPercentile(99), result.getPercentile(100)
	fmt.Printf("%-8s %9.1f %8d %7d %9d %9d %10d\n", phase.name, time.Since(startedAt).Seconds(),
		callCount, result.failureCount, p99.Milliseconds(), longest.Milliseconds(), termCount)
	if result.failureCount > 0 || longest > maxWait || termCount > phase.expectedTermCount {
		return errors.Join(runErr, fmt.Errorf("failureCount=%d, longest wait=%v and termCount=%d, expected 0, at most %v and %d",
			result.failureCount, longest, termCount, maxWait, phase.expectedTermCount))
	}
	return runErr
}

// sumTerms rises by one with each election, won or not. Every node has a replica of every shard, so any can tell.
func (site *site) sumTerms(ctx context.Context) (sum uint64, err error) {
	view, err := site.client.GetCluster(ctx)
	for _, shard := range view.Shards {
		sum += shard.Term
	}
	return sum, err
}

// waitUntilRecovered returns once every shard has all its voters, and is led by its preferred node.
func (site *site) waitUntilRecovered(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for {
		view, err := site.client.GetCluster(ctx)
		if err = errors.Join(err, sleepFor(ctx, pollInterval)); err != nil {
			return fmt.Errorf("wait up to recoveryTimeout=%v: %w", recoveryTimeout, err)
		}
		lacksVoter := slices.ContainsFunc(view.Replicas, func(replica client.Replica) bool { return len(replica.Voters) < nodeCount })
		isDisplaced := slices.ContainsFunc(view.Shards, func(shard client.Shard) bool {
			return shard.LeaderMissing || shard.Leader != view.Nodes[shard.Index].Name
		})
		if !lacksVoter && !isDisplaced {
			return site.cluster.WaitUntilReady(ctx)
		}
	}
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
