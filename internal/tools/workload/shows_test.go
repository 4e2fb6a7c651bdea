package workload

import (
	"math"
	"reflect"
	"testing"
	"time"
)

func loadShippedFile(t testing.TB, name string) *Workload {
	t.Helper()
	workload, err := Load("../../../workloads/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	return workload
}

func TestAttemptsStayInTheirShow(t *testing.T) {
	workload := parseEditedFile(t, `"limit": 100}], "duration_s": 10,
"streams": [{"rate": 100`, `"limit": 100}, {"count": 1, "limit": 300}], "shows": 6, "duration_s": 10, "streams": [{"rate": 1000, "reads_per_attempt": 1,
		"shows": {"first": 1, "sequential": true}, "pools": {"first": 1, "by_limit": true}, "extra_items": [{"count": 1}]`)
	attempts, largePoolCount := workload.MakePlan(Whole).Attempts, 0.0
	for _, attempt := range attempts {
		if expected := 3 * uint32(1+attempt.Arrival/(2*time.Second)); attempt.extraPools[0] != expected || attempt.Pool-expected-1 > 1 {
			t.Fatalf("attempt=%+v, expected the show that begins with pool %d", attempt, expected)
		}
		largePoolCount += float64(attempt.Pool%3 - 1)
	}
	if fraction := largePoolCount / float64(len(attempts)); math.Abs(fraction-0.75) > 0.02 {
		t.Errorf("the pool of 300 units has fraction=%.3f, expected 0.75", fraction)
	}
	for read := range workload.GenerateReads(0, Whole) {
		if expected := uint32(1 + read.Arrival/(2*time.Second)); read.Pool/3 != expected {
			t.Fatalf("read=%+v, expected show %d", read, expected)
		}
	}
}

func TestSmallRecordWorkloadsAreScaledCopies(t *testing.T) {
	for _, name := range []string{"record-burst", "record-30m"} {
		scaled, small := loadShippedFile(t, name), loadShippedFile(t, name+"-15")
		if err := scaled.ScaleLoad(15.0 / 200); err != nil {
			t.Fatal(err)
		}
		scaled.Name, scaled.Description, scaled.Cluster.NodesPerSite = small.Name, small.Description, 3
		if !reflect.DeepEqual(scaled, small) {
			t.Errorf("scaled=%+v, expected %+v", scaled, small)
		}
	}
}

func TestPeriodicFaultsTakeActionsAndSitesInTurn(t *testing.T) {
	faults := loadShippedFile(t, "record-30m").ListFaults()
	for index, fault := range faults {
		if fault.Start != Seconds(5+10*index) || *fault.Site != index%5 || fault.Action != []Action{ActionKill, ActionPause}[index%2] {
			t.Fatalf("faults[%d]=%+v", index, fault)
		}
	}
	if len(faults) != 228 {
		t.Errorf("faultCount=%d, expected 228", len(faults))
	}
}

// BenchmarkPlan is the time that each part of a split run needs before its start.
func BenchmarkPlan(b *testing.B) {
	workload := loadShippedFile(b, "record-burst")
	for b.Loop() {
		workload.MakePlan(Part{Site: 0, Count: 20})
	}
}
