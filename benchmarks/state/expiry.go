package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

const expiringHoldTTL = time.Second

// measureExpiry compares the nodes' CPU time for as many grants, and holds that expire, as -holds says.
func (site *site) measureExpiry(ctx context.Context) error {
	if err := errors.Join(site.createPools(ctx), site.grantUnits(ctx, site.holdCount/10, 0)); err != nil {
		return err
	}
	grantMicros, grantErr := site.measureGrantCPU(ctx, 0)
	holdMicros, holdErr := site.measureGrantCPU(ctx, expiringHoldTTL)
	fmt.Printf("CPU of a grant %.1f µs, of a hold that expires %.1f µs, ratio %.2f\n", grantMicros, holdMicros, holdMicros/grantMicros)
	return errors.Join(grantErr, holdErr)
}

// measureGrantCPU includes the time until no unit is held.
func (site *site) measureGrantCPU(ctx context.Context, ttl time.Duration) (microsPerGrant float64, err error) {
	secondsBefore, beforeErr := site.sumCPUSeconds()
	err = errors.Join(beforeErr, site.grantUnits(ctx, site.holdCount, ttl), sleepFor(ctx, ttl))
	for held := int64(ttl); err == nil && held > 0; {
		if _, held, err = site.sumAudits(ctx); err == nil {
			err = sleepFor(ctx, pollInterval)
		}
	}
	secondsAfter, afterErr := site.sumCPUSeconds()
	return (secondsAfter - secondsBefore) * 1e6 / float64(site.holdCount), errors.Join(err, afterErr)
}

func (site *site) sumCPUSeconds() (seconds float64, err error) {
	for index := range nodeCount {
		process, err := procfs.NewProc(site.getNode(index).PID)
		if err != nil {
			return 0, err
		}
		status, err := process.Stat()
		if err != nil {
			return 0, err
		}
		seconds += status.CPUTime()
	}
	return seconds, nil
}
