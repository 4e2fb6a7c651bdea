package bench

import (
	"encoding/json"
	"encoding/xml"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

func TestOverlappingFaultsEndWithTheLastOne(t *testing.T) {
	layout := &topology.Cluster{Sites: []topology.Site{{Name: "a", Nodes: []topology.Node{{Name: "a-0"}}}, {Name: "b"}}}
	state := map[string]string{}
	injector := newInjector(layout, func(fault devcluster.Fault) error {
		switch fault.Action {
		case "cut":
			state[fault.Sites[0]+fault.Sites[1]] = "cut"
		case "heal":
			delete(state, "ab")
			delete(state, "ba")
		default:
			state[fault.Nodes[0]] = fault.Action
		}
		return nil
	})
	oneWay := &workload.Fault{Action: workload.ActionCut, Sites: []int{1, 0}, OneWay: true}
	partition := &workload.Fault{Action: workload.ActionPartition, Groups: [][]int{{0}, {1}}}
	pause := &workload.Fault{Action: workload.ActionPause, Site: new(0), Nodes: []int{0}}
	kill := &workload.Fault{Action: workload.ActionKill, Site: new(0), Nodes: []int{0}}
	slow := &workload.Fault{Action: workload.ActionSlow, Site: new(0), Nodes: []int{0}}
	for index, step := range []struct {
		fault    *workload.Fault
		delta    int
		expected string
	}{
		{oneWay, 1, "map[ba:cut]"},
		{partition, 1, "map[ab:cut ba:cut]"},
		{partition, -1, "map[ba:cut]"},
		{oneWay, -1, "map[]"},
		{kill, 1, "map[a-0:kill]"},
		{kill, 1, "map[a-0:kill]"},
		{pause, 1, "map[a-0:kill]"},
		{kill, -1, "map[a-0:kill]"},
		{kill, -1, "map[a-0:pause]"},
		{pause, -1, "map[a-0:resume]"},
		{slow, 1, "map[a-0:slow]"},
		{pause, 1, "map[a-0:pause]"},
		{pause, -1, "map[a-0:slow]"},
		{slow, -1, "map[a-0:resume]"},
		{slow, 1, "map[a-0:slow]"},
		{pause, 1, "map[a-0:pause]"},
		{slow, -1, "map[a-0:pause]"},
		{pause, -1, "map[a-0:resume]"},
	} {
		if err := injector.changeFault(step.fault, step.delta); err != nil || fmt.Sprint(state) != step.expected {
			t.Fatalf("step %d: state=%v err=%v, expected %s", index, state, err, step.expected)
		}
	}
}

func TestUsageSurvivesRestart(t *testing.T) {
	makeScrape := func(processStart, fsyncCount float64) scrape {
		result := scrape{processStart: processStart}
		result.Counters[counterFsyncs] = fsyncCount
		return result
	}
	for current, expected := range map[scrape]float64{makeScrape(1, 130): 30, makeScrape(2, 130): 130, makeScrape(1, 20): 20} {
		if actual := current.subtract(makeScrape(1, 100)).Counters[counterFsyncs]; actual != expected {
			t.Errorf("scrape=%+v: fsyncs=%v, expected %v", current, actual, expected)
		}
	}
}

func TestPartsMustCoverEverySiteOnce(t *testing.T) {
	makePart := func(site, index, count int) workload.Part {
		return workload.Part{Site: site, Index: index, Count: count}
	}
	for _, testCase := range []struct {
		parts      []workload.Part
		isComplete bool
	}{
		{[]workload.Part{workload.Whole}, true},
		{[]workload.Part{makePart(0, 1, 2), makePart(1, 0, 1), makePart(0, 0, 2)}, true},
		{[]workload.Part{makePart(0, 0, 1)}, false},
		{[]workload.Part{makePart(0, 0, 2), makePart(0, 0, 2), makePart(1, 0, 1)}, false},
		{[]workload.Part{workload.Whole, makePart(1, 0, 1)}, false},
	} {
		record := Record{Header: Header{SiteNames: []string{"a", "b"}}, Parts: testCase.parts}
		if err := record.checkCoverage(); (err == nil) != testCase.isComplete {
			t.Errorf("parts=%v: err=%v", testCase.parts, err)
		}
	}
}

func TestOutputsAcceptInfiniteWaitsAndMarkup(t *testing.T) {
	report := Report{
		Workload: "<a> & b",
		Faults:   []FaultReport{{Description: "cut a <-> b"}},
		Seconds:  []SecondReport{{Hot: Waits{Count: 1, P99: Milliseconds(math.Inf(1))}}},
	}
	var svg strings.Builder
	var parsed struct {
		Texts []string `xml:"text"`
	}
	if err := report.WritePlot(&svg); err != nil {
		t.Fatal(err)
	}
	if err := xml.Unmarshal([]byte(svg.String()), &parsed); err != nil || !strings.HasPrefix(parsed.Texts[0], report.Workload) || strings.Contains(svg.String(), "Inf") {
		t.Errorf("err=%v svg=%s", err, svg.String())
	}
	if encoded, err := json.Marshal(&report); err != nil || !strings.Contains(string(encoded), `"p99_ms":null`) {
		t.Errorf("err=%v json=%s", err, encoded)
	}
}
