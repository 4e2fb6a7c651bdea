package node

import (
	"io"
	"strings"
	"testing"
	"time"
)

func TestMachineLoadReachesThePacer(t *testing.T) {
	t.Parallel()
	samples := []struct {
		busySeconds, idleSeconds float64 // Totals since the boot.
		isIdle                   bool
	}{
		{0.1, 0.9, true},
		{0.7, 1.3, false}, // Only the last interval counts.
		{10.7, 4.3, true}, // Six cores are idle.
	}
	sampleCount, finished := 0, make(chan struct{})
	startTestNode(t, 0, func(node *Node) {
		node.readCPUSeconds = func() (float64, float64, error) {
			var isIdle bool
			node.runOnLoop(func() { isIdle = node.engine.GetReplicaManager().IsMachineIdle() })
			if sampleCount > 0 && isIdle != samples[sampleCount-1].isIdle {
				t.Errorf("isIdle=%t after sample=%+v", isIdle, samples[sampleCount-1])
			}
			if sampleCount++; sampleCount > len(samples) {
				close(finished)
				return 0, 0, io.EOF
			}
			return samples[sampleCount-1].busySeconds, samples[sampleCount-1].idleSeconds, nil
		}
	})
	select {
	case <-finished:
	case <-time.After(time.Minute):
		t.Fatal("the node does not sample the machine's load")
	}
}

func TestLoadCountsOnlyTheAllowedCores(t *testing.T) {
	const stat = "cpu  900 0 90 9000 0 0 0 0 0 0\ncpu0 100 0 10 8000 0 0 0 0 0 0\ncpu1 300 0 30 400 0 0 0 0 0 0\ncpu10 500 0 50 600 0 0 0 20 0 0\nintr 1 2\n"
	if busySeconds, idleSeconds, err := sumCPUSeconds(strings.NewReader(stat), []uint64{1, 10}); busySeconds != 9 || idleSeconds != 10 || err != nil {
		t.Errorf("busySeconds=%v, idleSeconds=%v and err=%v, expected 9 and 10", busySeconds, idleSeconds, err)
	}
}
