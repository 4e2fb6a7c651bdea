package main

import (
	"context"
	"fmt"
	"slices"
)

// poolTally is what the callers were told about one pool.
type poolTally struct {
	grantedUnits int64
	// minRefusedQuantity is 0 if no request was refused.
	minRefusedQuantity int64
}

// tally holds a poolTally for each pool.
type tally []poolTally

func (pool *poolTally) add(other poolTally) {
	pool.grantedUnits += other.grantedUnits
	if other.minRefusedQuantity > 0 && (pool.minRefusedQuantity == 0 || other.minRefusedQuantity < pool.minRefusedQuantity) {
		pool.minRefusedQuantity = other.minRefusedQuantity
	}
}

func (tally tally) addOutcome(request buyRequest, isGranted bool) {
	if isGranted {
		tally[request.poolIndex].add(poolTally{grantedUnits: request.quantity})
	} else {
		tally[request.poolIndex].add(poolTally{minRefusedQuantity: request.quantity})
	}
}

// checkConservation compares each pool with the responses. No units are released in a run, so a refusal
// is wrong if the pool could still serve it at the end.
func (tally tally) checkConservation(ctx context.Context, system system, limits []int64) error {
	remainingUnits, err := system.readRemainingUnits(ctx)
	if err != nil {
		return err
	}
	if len(remainingUnits) != len(limits) {
		return fmt.Errorf("the system has pool_count=%d: expected %d", len(remainingUnits), len(limits))
	}
	for index, pool := range tally {
		switch remaining, expected := remainingUnits[index], limits[index]-pool.grantedUnits; {
		case expected < 0:
			return fmt.Errorf("pool=%d is oversold: granted=%d exceeds limit=%d", index, pool.grantedUnits, limits[index])
		case remaining != expected:
			return fmt.Errorf("pool=%d has remaining=%d: expected %d", index, remaining, expected)
		case pool.minRefusedQuantity > 0 && pool.minRefusedQuantity <= remaining:
			return fmt.Errorf("pool=%d refused quantity=%d with remaining=%d", index, pool.minRefusedQuantity, remaining)
		}
	}
	return nil
}

// decidedBatch is one call with its responses.
type decidedBatch struct {
	requests []buyRequest
	outcomes []bool
}

func newBatch(size int) decidedBatch {
	return decidedBatch{make([]buyRequest, size), make([]bool, size)}
}

func (batch decidedBatch) clone() decidedBatch {
	return decidedBatch{slices.Clone(batch.requests), slices.Clone(batch.outcomes)}
}

// checkReplay repeats the call. It must precede checkConservation, which detects a replay that was
// granted a second time.
func (batch decidedBatch) checkReplay(ctx context.Context, decide decideFunc) error {
	outcomes := make([]bool, len(batch.requests))
	if err := decide(ctx, batch.requests, outcomes); err != nil {
		return fmt.Errorf("replay: %w", err)
	}
	for index, isGranted := range outcomes {
		if isGranted != batch.outcomes[index] {
			return fmt.Errorf("the replay of id=%x has granted=%t: expected %t", batch.requests[index].id, isGranted, !isGranted)
		}
	}
	return nil
}
