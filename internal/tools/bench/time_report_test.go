package bench

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/tools/loadgen"
)

// makeTimedRecord returns a run in which shard a/N of 10 has N+1 responses, all after N+1 seconds and due after one.
func makeTimedRecord() *Record {
	record := &Record{Header: Header{Shards: map[topology.ShardID]ShardNames{}, SiteByNode: map[string]string{"b-0": "b"}}}
	completion := &record.Measurements.Completion
	completion.Shards = map[topology.ShardID]loadgen.ShardCompletion{}
	for index := range 10 {
		id, node, finish := topology.ShardID(index), fmt.Sprint("a-", index), time.Duration(index+1)*time.Second
		record.Header.Shards[id], record.Header.SiteByNode[node] = ShardNames{fmt.Sprint("a/", index), node}, "a"
		completion.Shards[id] = loadgen.ShardCompletion{ResponseCount: int64(index + 1), LastResponse: finish, Limit: time.Second, LongestWait: finish - time.Second}
		completion.Actual.Record(finish)
		completion.Limit.Record(time.Second)
	}
	return record
}

func TestTimeReportNamesTheLastShards(t *testing.T) {
	record := makeTimedRecord()
	record.Machines = []Machine{{Name: "host-9", Nodes: []string{"a-9"}}}
	report := newTimeReport(record)
	if expected := (Milestones{5000, 9000, 10_000}); report.ShardFinishes != expected {
		t.Errorf("shard_finishes=%+v, expected %+v", report.ShardFinishes, expected)
	}
	if actual := report.Responses; math.Abs(float64(actual.Half-5000)) > 50 || math.Abs(float64(actual.P90-9000)) > 90 || actual.Last != 10_000 {
		t.Errorf("responses=%+v, expected 5, 9 and 10 s", actual)
	}
	if expected := (Milestones{1000, 1000, 1000}); report.Limit != expected {
		t.Errorf("limit=%+v, expected %+v", report.Limit, expected)
	}
	expected := ShardReport{Name: "a/9", Node: "a-9", Machine: "host-9", Finish: 10_000, Limit: 1000, LongestWait: 9000, ResponseCount: 10, RelativeLoad: 100.0 / 55}
	if report.Shards[0] != expected {
		t.Errorf("last shard=%+v, expected %+v", report.Shards[0], expected)
	}
}

func TestUnansweredRequestNeverFinishes(t *testing.T) {
	record := makeTimedRecord()
	record.Measurements.Completion.Actual.Record(loadgen.InfiniteWait)
	report := newTimeReport(record)
	if encoded, err := json.Marshal(report.Responses); err != nil || !strings.Contains(string(encoded), `"last_ms":null`) {
		t.Errorf("responses=%s err=%v, expected an infinite last_ms", encoded, err)
	}
}

func TestMachineSharesEndAtNinetyPercent(t *testing.T) {
	busy := MachineTime{Busy: 1.4, NodeUser: 0.5, NodeSystem: 0.2, Generator: 0.1, DiskWait: 0.08, Withheld: 0.12, Idle: 0.4, RunQueue: 1.5, Seconds: 1}
	idle := MachineTime{Idle: 2, Seconds: 1}
	seconds := slices.Concat(slices.Repeat([]MachineTime{busy}, 10), slices.Repeat([]MachineTime{idle}, 10))
	record := makeTimedRecord()
	record.Machines = []Machine{
		{Name: "quiet", Nodes: []string{"a-0"}, Seconds: seconds[10:]}, {Name: "loaded", Nodes: []string{"a-1", "a-2"}, Seconds: seconds},
		{Name: "shared", Nodes: []string{"a-3", "b-0"}, Seconds: seconds[10:]}, {Name: "sender", Seconds: seconds[10:]}, {Name: "unsampled"},
	}
	report := newTimeReport(record)
	var text strings.Builder
	if err := report.writeText(&text); err != nil {
		t.Fatal(err)
	}
	const expected = "load machines 0 0 0 0 0 0 100 0.0 sender 0 0 0 0 0 0 100 0.0 several sites 0 0 0 0 0 0 100 0.0 shared 0 0 0 0 0 0 100 0.0 " +
		"site a 12 5 2 15 2 3 60 0.8 loaded 25 10 5 30 4 6 20 1.5 quiet 0 0 0 0 0 0 100 0.0"
	if actual := strings.Join(strings.Fields(text.String()), " "); !strings.HasSuffix(actual, expected) {
		t.Errorf("text=%s\nexpected it to end with %s", actual, expected)
	}
}

func TestSamplersMustMatchTheRun(t *testing.T) {
	start := time.Unix(100, 0)
	makeSampler := func(name string, start time.Time) *Record {
		return &Record{Start: start, Machines: []Machine{{Name: name}}}
	}
	for expected, second := range map[string]*Record{
		"<nil>": makeSampler("b", start), "two records": makeSampler("a", start), "machine=b have start=": makeSampler("b", start.Add(time.Second)),
	} {
		record := Record{Start: start}
		if err := record.mergeSamplers([]*Record{makeSampler("a", start), second}); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("err=%v, expected %q", err, expected)
		}
	}
}
