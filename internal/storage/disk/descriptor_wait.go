package disk

import (
	"errors"
	"syscall"
	"time"
)

const descriptorRetryInterval = 5 * time.Millisecond

// waitForDescriptor repeats open while the process or the system has no free descriptor. That ends when a connection
// closes, so it counts as a slow disk and not as a failed one, which would stop the node.
func waitForDescriptor[Result any](open func() (Result, error)) (Result, error) {
	for {
		result, err := open()
		if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
			return result, err
		}
		time.Sleep(descriptorRetryInterval)
	}
}
