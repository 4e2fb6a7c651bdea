package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/tools/loadgen"
)

const (
	// The text lists this many of the last shards, and of the least idle machines. The JSON has all.
	listedShardCount   = 5
	listedMachineCount = 15

	groupLoadMachines = "load machines"
	groupSeveralSites = "several sites"
)

// TimeReport says where the time of a run went. Times are since the start of the traffic.
type TimeReport struct {
	// Limit is what Responses would be if no request had waited.
	Responses     Milestones `json:"responses"`
	Limit         Milestones `json:"limit"`
	ShardFinishes Milestones `json:"shard_finishes"`
	// Shards is sorted with the last to finish first.
	Shards []ShardReport `json:"shards"`
	// Groups has the sum of each site's machines, and of the load machines. Machines is sorted with the least idle first.
	// Both cover the seconds until 90% of the responses had come.
	Groups   []MachineReport `json:"machine_groups"`
	Machines []MachineReport `json:"machines"`
}

// Milestones are the times at which half, 90% and all of a set were done.
type Milestones struct {
	Half Milliseconds `json:"half_ms"`
	P90  Milliseconds `json:"p90_ms"`
	Last Milliseconds `json:"last_ms"`
}

// ShardReport describes the requests whose ids have one home shard.
type ShardReport struct {
	Name string `json:"name"`
	// Node is the preferred leader, and Machine its machine if that was sampled.
	Node          string       `json:"preferred_leader"`
	Machine       string       `json:"machine,omitempty"`
	Finish        Milliseconds `json:"finish_ms"`
	Limit         Milliseconds `json:"limit_ms"`
	LongestWait   Milliseconds `json:"longest_wait_ms"`
	ResponseCount int64        `json:"responses"`
	// RelativeLoad is ResponseCount divided by the mean of the site's shards.
	RelativeLoad float64 `json:"relative_load"`
}

// MachineReport has shares of the cores' time, in percent.
type MachineReport struct {
	Name        string  `json:"name"`
	Group       string  `json:"group,omitempty"`
	Computing   float64 `json:"computing_percent"`
	SystemCalls float64 `json:"system_calls_percent"`
	Generator   float64 `json:"generator_percent"`
	// Outside is the busy time of everything else: packets outside the processes, kernel threads and other programs.
	Outside  float64 `json:"network_and_other_percent"`
	DiskWait float64 `json:"disk_wait_percent"`
	Withheld float64 `json:"withheld_percent"`
	Idle     float64 `json:"idle_percent"`
	// WaitingThreads is the mean number of threads per machine that waited for a core.
	WaitingThreads float64 `json:"waiting_threads"`
}

func newMachineReport(name, group string, spent *MachineTime) MachineReport {
	// The kernel counts processes and cores differently, so the processes can seem to exceed the busy time.
	outside := max(spent.Busy-spent.NodeUser-spent.NodeSystem-spent.Generator, 0)
	total := spent.NodeUser + spent.NodeSystem + spent.Generator + outside + spent.DiskWait + spent.Withheld + spent.Idle
	getPercent := func(seconds float64) float64 { return 100 * divideOrZero(seconds, total) }
	return MachineReport{
		Name: name, Group: group, Computing: getPercent(spent.NodeUser), SystemCalls: getPercent(spent.NodeSystem), Generator: getPercent(spent.Generator),
		Outside: getPercent(outside), DiskWait: getPercent(spent.DiskWait), Withheld: getPercent(spent.Withheld), Idle: getPercent(spent.Idle),
		WaitingThreads: divideOrZero(spent.RunQueue, spent.Seconds),
	}
}

// getMilestones replaces the histogram's rounded maximum by exactLast, unless some time is infinite.
func getMilestones(histogram *loadgen.Histogram, exactLast time.Duration) Milestones {
	if histogram.UnansweredCount > 0 {
		exactLast = loadgen.InfiniteWait
	}
	getTime := func(percent float64) Milliseconds {
		return convertWait(min(histogram.GetPercentile(percent), exactLast))
	}
	return Milestones{getTime(50), getTime(90), convertWait(exactLast)}
}

func newTimeReport(record *Record) TimeReport {
	completion := &record.Measurements.Completion
	var last, limit time.Duration
	for _, shard := range completion.Shards {
		last, limit = max(last, shard.LastResponse), max(limit, shard.Limit)
	}
	report := TimeReport{Responses: getMilestones(&completion.Actual, last), Limit: getMilestones(&completion.Limit, limit)}
	report.addShards(record)
	report.addMachines(record)
	return report
}

func (report *TimeReport) addShards(record *Record) {
	machineByNode := map[string]string{}
	for _, machine := range record.Machines {
		for _, node := range machine.Nodes {
			machineByNode[node] = machine.Name
		}
	}
	completions := record.Measurements.Completion.Shards
	shardCounts, responseCounts := map[int]float64{}, map[int]float64{}
	for id := range record.Header.Shards {
		shardCounts[id.GetSiteIndex()]++
		responseCounts[id.GetSiteIndex()] += float64(completions[id].ResponseCount)
	}
	for _, id := range slices.Sorted(maps.Keys(completions)) {
		shard, names, siteIndex := completions[id], record.Header.Shards[id], id.GetSiteIndex()
		report.Shards = append(report.Shards, ShardReport{
			Name: names.Shard, Node: names.PreferredLeader, Machine: machineByNode[names.PreferredLeader],
			Finish: convertWait(shard.LastResponse), Limit: convertWait(shard.Limit), LongestWait: convertWait(shard.LongestWait),
			ResponseCount: shard.ResponseCount, RelativeLoad: divideOrZero(float64(shard.ResponseCount)*shardCounts[siteIndex], responseCounts[siteIndex]),
		})
	}
	slices.SortStableFunc(report.Shards, func(a, b ShardReport) int { return cmp.Compare(b.Finish, a.Finish) })
	if count := len(report.Shards); count > 0 {
		report.ShardFinishes = Milestones{report.Shards[count/2].Finish, report.Shards[count/10].Finish, report.Shards[0].Finish}
	}
}

// ShardNames holds what a report calls a shard and its preferred leader.
type ShardNames struct{ Shard, PreferredLeader string }

// addLayout adds the names that a TimeReport needs.
func (header *Header) addLayout(layout *topology.Cluster) {
	header.Shards, header.SiteByNode = map[topology.ShardID]ShardNames{}, map[string]string{}
	for _, shard := range layout.ListShards() {
		header.Shards[shard] = ShardNames{layout.FormatShard(shard), layout.FormatNode(layout.GetPreferredLeader(shard))}
	}
	for _, site := range layout.Sites {
		for _, node := range site.Nodes {
			header.SiteByNode[node.Name] = site.Name
		}
	}
}

func (header *Header) getMachineGroup(machine *Machine) string {
	if len(machine.Nodes) == 0 {
		return groupLoadMachines
	}
	site := header.SiteByNode[machine.Nodes[0]]
	if slices.ContainsFunc(machine.Nodes, func(node string) bool { return header.SiteByNode[node] != site }) {
		return groupSeveralSites
	}
	return "site " + site
}

func (report *TimeReport) addMachines(record *Record) {
	timeByGroup := map[string]*MachineTime{}
	for _, machine := range record.Machines {
		var spent MachineTime
		for index := 0; index < len(machine.Seconds) && Milliseconds(1000*index) <= report.Responses.P90; index++ {
			spent.add(&machine.Seconds[index])
		}
		if spent.Seconds == 0 {
			continue
		}
		group := record.Header.getMachineGroup(&machine)
		timeByGroup[group] = cmp.Or(timeByGroup[group], &MachineTime{})
		timeByGroup[group].add(&spent)
		report.Machines = append(report.Machines, newMachineReport(machine.Name, group, &spent))
	}
	slices.SortFunc(report.Machines, func(a, b MachineReport) int { return cmp.Or(cmp.Compare(a.Idle, b.Idle), cmp.Compare(a.Name, b.Name)) })
	for _, group := range slices.Sorted(maps.Keys(timeByGroup)) {
		report.Groups = append(report.Groups, newMachineReport(group, "", timeByGroup[group]))
	}
}

func formatSeconds(value Milliseconds) string {
	if math.IsInf(float64(value), 0) {
		return "inf"
	}
	return fmt.Sprintf("%.1f", float64(value)/1000)
}

func (report *TimeReport) writeText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "\nDONE AFTER, IN S\tHALF\t90%\tLAST\n")
	writeMilestones := func(label string, times Milestones) {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", label, formatSeconds(times.Half), formatSeconds(times.P90), formatSeconds(times.Last))
	}
	writeMilestones("responses", report.Responses)
	writeMilestones("  their limit, if none had waited", report.Limit)
	writeMilestones(fmt.Sprintf("shards (%d)", len(report.Shards)), report.ShardFinishes)

	lastShards := report.Shards[:min(len(report.Shards), listedShardCount)]
	fmt.Fprint(table, "\nLAST SHARDS\tDONE, S\tLIMIT, S\tLONGEST WAIT, MS\tRESPONSES\tOF SITE'S MEAN\tPREFERRED LEADER\tMACHINE\n")
	for _, shard := range lastShards {
		fmt.Fprintf(table, "%s\t%s\t%s\t%v\t%d\t%.2f\t%s\t%s\n", shard.Name, formatSeconds(shard.Finish), formatSeconds(shard.Limit),
			shard.LongestWait, shard.ResponseCount, shard.RelativeLoad, shard.Node, cmp.Or(shard.Machine, "-"))
	}
	if len(report.Machines) > 0 {
		report.writeMachines(table, lastShards)
	}
	return table.Flush()
}

// writeMachines prints each group, and below it its least idle machines and those of lastShards.
func (report *TimeReport) writeMachines(table io.Writer, lastShards []ShardReport) {
	fmt.Fprint(table, "\n% OF CORES, UNTIL 90%\tCOMPUTING\tSYSTEM CALLS\tGENERATOR\tNETWORK, OTHER\tDISK WAIT\tWITHHELD\tIDLE\tWAITING THREADS\n")
	writeRow := func(indent string, row *MachineReport) {
		fmt.Fprintf(table, "%s%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f\n", indent, row.Name,
			row.Computing, row.SystemCalls, row.Generator, row.Outside, row.DiskWait, row.Withheld, row.Idle, row.WaitingThreads)
	}
	if len(report.Machines) == 1 {
		writeRow("", &report.Machines[0])
		return
	}
	for _, group := range report.Groups {
		writeRow("", &group)
		for rank, machine := range report.Machines {
			hasLastShard := slices.ContainsFunc(lastShards, func(shard ShardReport) bool { return shard.Machine == machine.Name })
			if machine.Group == group.Name && (rank < listedMachineCount || hasLastShard) {
				writeRow("  ", &machine)
			}
		}
	}
}
