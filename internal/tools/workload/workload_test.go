package workload

import (
	"cmp"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

const minimalFile = `{"cluster": {"sites": 2, "nodes_per_site": 3, "rtt_ms": 10},
"pools": [{"count": 2, "limit": 100}], "duration_s": 10,
"streams": [{"rate": 100}], "faults": []}`

func parseEditedFile(t *testing.T, oldText, newText string) *Workload {
	t.Helper()
	workload, err := Parse([]byte(strings.Replace(minimalFile, oldText, newText, 1)))
	if err != nil {
		t.Fatal(err)
	}
	return workload
}

func listShippedFiles(t testing.TB) []string {
	paths, err := filepath.Glob("../../../workloads/*.json")
	if err != nil || len(paths) == 0 {
		t.Fatalf("paths=%v err=%v", paths, err)
	}
	return paths
}

func TestShippedWorkloadsLoad(t *testing.T) {
	for _, path := range listShippedFiles(t) {
		if workload, err := Load(path); err != nil {
			t.Error(err)
		} else if workload.Name+".json" != filepath.Base(path) {
			t.Errorf("%s has name=%q", path, workload.Name)
		}
	}
}

func TestParseAcceptsByteOrderMarkAndCRLF(t *testing.T) {
	if _, err := Parse([]byte("\ufeff" + strings.ReplaceAll(minimalFile, "\n", "\r\n") + "\r\n")); err != nil {
		t.Fatal(err)
	}
}

func TestParseErrorsNameTheField(t *testing.T) {
	for _, testCase := range [][3]string{
		{`"rate": 100`, `"rte": 100`, `line 3: unknown field "/streams/0/rte"`},
		{`"rate": 100`, `"Rate": 100`, `unknown field`},
		{`"rate": 100`, `"rate": "fast"`, `field "/streams/0/rate"`},
		{`"rate": 100`, `"rate": 1, "start_s": null`, `line 3: field "/streams/0/start_s" must not be null`},
		{`"rate": 100`, `"rate": 1, "end_s": null`, `field "/streams/0/end_s" must not be null`},
		{`"rate": 100`, `"rate": 1, "site_weights": [1, null]`, `field "/streams/0/site_weights/1" must not be null`},
		{`"rtt_ms": 10`, `"rtt_ms": null`, `line 1: field "/cluster/rtt_ms" must not be null`},
		{`"limit": 100`, `"limit": null`, `line 2: field "/pools/0/limit" must not be null`},
		{`"rate": 100`, `"rate": 1, "rate": 2`, `duplicate`},
		{`"rate": 100`, ``, `streams[0].rate=0 is required`},
		{`"rate": 100`, `"rate": 1, "site_weights": [1]`, `site_weights=[1] must have sites=2 entries`},
		{`"rate": 100`, `"rate": 1, "site_weights": [0, 0]`, `at least one above 0`},
		{`"rate": 100`, `"rate": 1, "pools": {"first": 1, "count": 2}`, `pools.count=2 must be from 1 to 1`},
		{`"rate": 100`, `"rate": 1, "quantity_weights": {"0": 1}`, `quantity_weights key=0`},
		{`"rate": 100`, `"rate": 1, "release_delay_s": [2, 1]`, `release_delay_s=[2 1]`},
		{`"rate": 100`, `"rate": 1, "release_delay_s": [2]`, `release_delay_s`},
		{`"rate": 100`, `"rate": 1, "any_of": 2`, `must lie in one group`},
		{`"rate": 100`, `"rate": 1, "min_quantity": 1, "extra_items": [{}]`, `excludes any_of`},
		{`"limit": 100`, `"limit": 100, "parent": 0`, `pools[0].parent=0`},
		{`"rate": 100`, `"rate": 1, "hold_fraction": 1`, `hold_ttl_s=0 is required`},
		{`"rtt_ms": 10`, `"rtt_ms": [[0, 1], [2, 0]]`, `rtt_ms[1][0]=2 must equal rtt_ms[0][1]=1`},
		{`"rate": 100`, `"rate": 1, "shows": {}`, `requires the workload's field shows`},
		{`"streams": [{`, `"shows": 3, "streams": [{"shows": {"first": 3},`, `shows.first=3 must be from 0 to 2`},
		{`"streams": [{`, `"shows": 3, "streams": [{"shows": {"zipf": 1, "sequential": true},`, `does not apply to sequential=true`},
		{`"streams"`, `"shows": 1000000, "streams"`, `the number of pools=2000000`},
		{`"rtt_ms": 10`, `"rtt_ms": [[0, 1]]`, `must have sites=2 rows`},
		{`[]}`, `[]} x`, `line 3: invalid JSON`},
		{`[]`, `[{"for_s": 1, "action": "melt"}]`, `faults[0].action="melt"`},
		{`[]`, `[{"for_s": 1, "action": "cut", "sites": [1, 1]}]`, `distinct indexes from 0 to 1`},
		{`[]`, `[{"for_s": 1, "action": "kill", "nodes": [0]}]`, `site=null is required`},
		{`[]`, `[{"for_s": 1, "action": "kill", "site": 0, "nodes": [0], "age_s": 1}]`, `does not apply to action=kill`},
	} {
		_, err := Parse([]byte(strings.Replace(minimalFile, testCase[0], testCase[1], 1)))
		if err == nil || !strings.Contains(err.Error(), testCase[2]) {
			t.Errorf("with %s: err=%v, expected %q", testCase[1], err, testCase[2])
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(minimalFile))
	for _, path := range listShippedFiles(f) {
		data, _ := os.ReadFile(path)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		workload, err := Parse(data)
		if err != nil {
			return
		}
		workload.Duration = min(workload.Duration, 60)
		for _, fault := range workload.ListFaults() {
			fault.ListCutLinks()
		}
		poolCount := len(workload.ListLimits())
		for attempt := range workload.generateAttempts() {
			if int(attempt.Pool) >= poolCount || int(attempt.Site) >= workload.Cluster.SiteCount || attempt.Quantity < 1 {
				t.Fatalf("attempt=%+v is out of range", attempt)
			}
			if attempt.Sequence == 100 {
				break
			}
		}
	})
}

func TestAttemptsFollowTheStream(t *testing.T) {
	attempts := parseEditedFile(t, `"rate": 100`, `"start_s": 2, "end_s": 7, "rate": 20000, "site_weights": [0, 1],
		"pools": {"zipf": 1}, "quantity_weights": {"1": 1, "4": 3}, "foreign_id_fraction": 0.1`).MakePlan(Whole).Attempts
	checkFraction := func(name string, expected float64, isCounted func(index int) bool) {
		var count float64
		for index := 1; index < len(attempts); index++ {
			if isCounted(index) {
				count++
			}
		}
		if actual := count / 100_000; math.Abs(actual-expected) > 0.01 {
			t.Errorf("%s: fraction=%.3f, expected %.3f", name, actual, expected)
		}
	}
	checkFraction("site and window", 1, func(index int) bool {
		return attempts[index].Site == 1 && attempts[index].Arrival >= 2*time.Second && attempts[index].Arrival < 7*time.Second
	})
	checkFraction("first pool", 2.0/3, func(index int) bool { return attempts[index].Pool == 0 })
	checkFraction("quantity 4", 0.75, func(index int) bool { return attempts[index].Quantity == 4 })
	checkFraction("bare ids", 0.1, func(index int) bool { return attempts[index].HasBareID })
	checkFraction("gaps above the mean", 1/math.E, func(index int) bool {
		return attempts[index].Arrival-attempts[index-1].Arrival > 50*time.Microsecond
	})
}

func TestPartsAddUpToTheWhole(t *testing.T) {
	workload := parseEditedFile(t, `"rate": 100`, `"rate": 20, "release_fraction": 0.5}, {"rate": 10`)
	propertytest.Check(t, func(t *rapid.T) {
		workload.Seed = rapid.Int64().Draw(t, "seed")
		var attempts []Attempt
		for site := range workload.Cluster.SiteCount {
			count := rapid.IntRange(1, 3).Draw(t, "partCount")
			for index := range count {
				attempts = append(attempts, workload.MakePlan(Part{Site: site, Index: index, Count: count}).Attempts...)
			}
		}
		slices.SortFunc(attempts, func(a, b Attempt) int { return cmp.Compare(a.Sequence, b.Sequence) })
		if !slices.Equal(attempts, workload.MakePlan(Whole).Attempts) {
			t.Fatal("the parts differ from the whole")
		}
	})
}

func TestIdealCounter(t *testing.T) {
	plan := parseEditedFile(t, `"rate": 100`, `"rate": 100, "pools": {"count": 1}, "quantity_weights": {"3": 1}},
		{"rate": 100, "end_s": 9, "pools": {"first": 1}, "release_fraction": 1, "release_delay_s": [0.1, 0.1]`).MakePlan(Whole)
	if pool := plan.Pools[0]; pool.Sold != 99 || !pool.IsHot || pool.SoldOutAt > time.Second {
		t.Errorf("pool 0=%+v, expected 99 units sold within 1 s", pool)
	}
	if expected := (IdealPool{Limit: 100, SoldOutAt: deadline.Never}); plan.Pools[1] != expected {
		t.Errorf("pool 1=%+v, expected %+v", plan.Pools[1], expected)
	}
}

func TestRandomFaultsAreValidAndFailOneNodePerSite(t *testing.T) {
	workload := parseEditedFile(t, `"duration_s": 10`, `"duration_s": 300, "random_faults": {"mean_gap_s": 1, "for_s": [1, 9]}`)
	propertytest.Check(t, func(t *rapid.T) {
		workload.Seed = rapid.Int64().Draw(t, "seed")
		recoveredAt, field := map[int]Seconds{}, validator{errors: new([]error)}
		for _, fault := range workload.ListFaults() {
			if fault.Duration = max(fault.Duration, 0.001); fault.Site != nil {
				if fault.Start < recoveredAt[*fault.Site] {
					t.Fatalf("fault=%+v starts before %v", fault, recoveredAt[*fault.Site])
				}
				recoveredAt[*fault.Site] = fault.Start + fault.Duration + recoveryTime
			}
			fault.validate(field, workload)
		}
		if len(*field.errors) > 0 || len(recoveredAt) == 0 {
			t.Fatalf("errors=%v siteCount=%d", *field.errors, len(recoveredAt))
		}
	})
}

func TestCartsFollowAllTheirPools(t *testing.T) {
	plan := parseEditedFile(t, `"limit": 100}], "duration_s": 10,
"streams": [{"rate": 100`, `"limit": 9000}, {"count": 1, "limit": 500}], "duration_s": 10,
"streams": [{"rate": 100, "pools": {"count": 1}, "extra_items": [{"first": 2}]`).MakePlan(Whole)
	for index := range plan.Attempts {
		attempt := &plan.Attempts[index]
		if pool, width := plan.SelectIDPool(attempt); pool != 2 || width != 1 || plan.IsOrdinary(attempt) || attempt.IsEarly != (index < 399) {
			t.Fatalf("attempts[%d]=%+v names pool=%d width=%d, expected pool 2, which is hot from its 400th unit", index, attempt, pool, width)
		}
	}
	if pool, width := plan.SelectIDPool(&Attempt{}); pool != 0 || width != 5 || !plan.IsOrdinary(&Attempt{}) {
		t.Errorf("an attempt on pool 0 alone names pool=%d width=%d, expected an ordinary one of width 5", pool, width)
	}
}

func TestReadsOfPartsAddUpToTheRate(t *testing.T) {
	workload := parseEditedFile(t, `"rate": 100`, `"rate": 100, "reads_per_attempt": 40, "site_weights": [3, 1]`)
	arrivals := map[time.Duration]bool{}
	for site, partCount := range []int{3, 1} {
		for index := range partCount {
			reads := slices.Collect(workload.GenerateReads(0, Part{Site: site, Index: index, Count: partCount}))
			if math.Abs(float64(len(reads))-10_000) > 400 || slices.ContainsFunc(reads, func(read Attempt) bool { return int(read.Site) != site }) {
				t.Fatalf("site=%d index=%d has readCount=%d, expected 10000 of that site", site, index, len(reads))
			}
			arrivals[reads[0].Arrival] = true
		}
	}
	if len(arrivals) != 4 {
		t.Errorf("firstArrivals=%v, expected a different one for each part", arrivals)
	}
}
