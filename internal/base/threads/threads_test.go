package threads

import "testing"

func TestPeakLoadRisesAtOnceAndHalvesInThreeSeconds(t *testing.T) {
	peakLoad := updatePeak(0.1, 3)
	for range 12 {
		peakLoad = updatePeak(peakLoad, 0)
	}
	if peakLoad < 1.4 || peakLoad > 1.5 {
		t.Errorf("got peakLoad=%v, expected about half of 3", peakLoad)
	}
}
