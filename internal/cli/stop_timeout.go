package cli

import (
	"context"
	"fmt"
	"time"
)

// stopTimeout exceeds leadershipTransferTimeout and drainTimeout together, and is below the unit's TimeoutStopSec.
const stopTimeout = 15 * time.Second

// runWithStopTimeout abandons run, and returns an error, if it outlasts ctx by stopTimeout. No call on a hung disk can
// be interrupted, and an exit without cleanup is as safe as a crash.
func runWithStopTimeout(ctx context.Context, run func() error) error {
	result := make(chan error, 1)
	go func() { result <- run() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(stopTimeout):
		return fmt.Errorf("the node did not stop within timeout=%s; its disk may be hung", stopTimeout)
	}
}
