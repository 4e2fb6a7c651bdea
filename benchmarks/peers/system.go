package main

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"time"
)

const hotPoolIndex = 0

type requestID = [16]byte

type buyRequest struct {
	id        requestID
	poolIndex int
	quantity  int64
	// ttl makes the request a hold, unless it is 0. With isConfirm, the request confirms that hold.
	ttl       time.Duration
	isConfirm bool
	// grantID is the id that escrowd's Go client made for the first attempt, or "".
	grantID string
}

// decideFunc sets outcomes[i] if requests[i] was granted or confirmed. The outcomes are durable when it returns nil.
type decideFunc func(ctx context.Context, requests []buyRequest, outcomes []bool) error

// system is a running system whose pools have been created.
type system interface {
	// openSession returns a function for one caller at a time.
	openSession(ctx context.Context) (decideFunc, error)
	// readRemainingUnits returns the unallocated units of each pool.
	readRemainingUnits(ctx context.Context) ([]int64, error)
}

// startFunc starts a system with one pool per element of limits.
type startFunc func(ctx context.Context, options *options, processes *processGroup, limits []int64) (system, error)

var startFuncBySystem = map[string]startFunc{
	"escrowd":  startEscrowd,
	"postgres": startPostgres,
	"valkey":   startValkey,
}

// generateID returns 48 bits of milliseconds and 80 random bits. Time-ordered ids are the best case
// for PostgreSQL's B-tree and TigerBeetle's LSM tree; escrowd and Valkey hash them.
func generateID(now time.Time) (id requestID) {
	binary.BigEndian.PutUint64(id[:8], uint64(now.UnixMilli())<<16|rand.Uint64N(1<<16))
	binary.BigEndian.PutUint64(id[8:], rand.Uint64())
	return id
}

func openSessions(ctx context.Context, system system, count int) ([]decideFunc, error) {
	sessions := make([]decideFunc, count)
	for index := range sessions {
		var err error
		if sessions[index], err = system.openSession(ctx); err != nil {
			return nil, err
		}
	}
	return sessions, nil
}

// shareSessions returns a function that is safe for concurrent use. A call waits for an idle session.
func shareSessions(sessions []decideFunc) decideFunc {
	idleSessions := make(chan decideFunc, len(sessions))
	for _, decide := range sessions {
		idleSessions <- decide
	}
	return func(ctx context.Context, requests []buyRequest, outcomes []bool) error {
		decide := <-idleSessions
		defer func() { idleSessions <- decide }()
		return decide(ctx, requests, outcomes)
	}
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-time.After(time.Until(deadline)):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
