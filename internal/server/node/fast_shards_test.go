package node

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/affinity"
)

func TestOnlyMachinesWithSeveralCoresConcentrateLightTraffic(t *testing.T) {
	for coreCount, limits := range map[int][2]int{1: {35, 50}, 4: {affinity.MinWidth, affinity.MinWidth}} {
		var estimator affinity.Width
		var width int
		for range 100 {
			estimator.RecordLoad(adjustLoad(1, coreCount))
			width = estimator.Update(200)
		}
		if width < limits[0] || width > limits[1] {
			t.Errorf("coreCount=%d: width=%d, expected within %v", coreCount, width, limits)
		}
	}
}
