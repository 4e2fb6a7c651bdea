package bench

import (
	"fmt"
	"io"
	"strings"

	"github.com/escrowd/escrowd/internal/tools/loadgen"
)

// WriteSummary prints the main figures as one line of name=value pairs. Waits are in milliseconds, costs are per
// response, and a class without requests is omitted.
func (report *Report) WriteSummary(output io.Writer) error {
	var line strings.Builder
	fmt.Fprintf(&line, "verdict=%s workload=%q nodes=%d driver=%s ids=%s responses=%d",
		report.formatVerdict(), report.Workload, report.NodeCount, report.Driver, report.IDKind, report.AnswerCount)
	fmt.Fprintf(&line, " ordinary_p50=%v ordinary_p99=%v worst_second_p99=%v worst_goodput_percent=%.0f hot_p99=%v",
		report.Ordinary.P50, report.Ordinary.P99, report.WorstSeconds.OrdinaryP99, report.WorstSeconds.GoodputPercent, report.Hot.P99)
	fmt.Fprintf(&line, " with_seats_p99=%v early_p99=%v attempts_p999=%v sales_percent=%.2f",
		report.WithSeats.P99, report.Early.P99, report.Attempts.P999, 100*divideOrZero(float64(report.Seats.Sold), float64(report.Seats.IdealSold)))
	if report.Reads.Count > 0 {
		fmt.Fprintf(&line, " reads_p99=%v failed_reads=%d incomplete_reads=%d", report.Reads.P99, report.Reads.UnansweredCount, report.IncompleteReadCount)
	}
	for _, class := range []loadgen.Class{
		loadgen.ClassGrants, loadgen.ClassRefusals, loadgen.ClassLateRefusals, loadgen.ClassOpenReleases, loadgen.ClassSoldOutReleases, loadgen.ClassConfirms,
	} {
		if key := classNames[class].key; report.Waits[key].Count > 0 {
			fmt.Fprintf(&line, " %[1]s_p99=%[2]v %[1]s_max=%[3]v", key, report.Waits[key].P99, report.Waits[key].Max)
		}
	}
	cost := &report.Cost
	fmt.Fprintf(&line, " elections=%.0f peer_messages=%.2f rebalance_messages=%.2f cpu_us=%.0f peak_node_cores=%.2f peak_node_mib=%.0f fsyncs=%.2f disk_bytes=%.0f audit_ms=%v generator_lag_p99=%v",
		cost.Elections, cost.PeerMessages, cost.RebalanceMessages, cost.CPUMicroseconds, cost.PeakNodeCores, cost.PeakNodeMemory, cost.Fsyncs, cost.DiskBytes, report.Audit.Duration, report.GeneratorLag.P99)
	if cost.ProxyCPUMicroseconds > 0 {
		fmt.Fprintf(&line, " proxy_cpu_us=%.0f", cost.ProxyCPUMicroseconds)
	}
	times := &report.Time
	fmt.Fprintf(&line, " half_done_s=%s p90_done_s=%s all_done_s=%s limit_s=%s",
		formatSeconds(times.Responses.Half), formatSeconds(times.Responses.P90), formatSeconds(times.Responses.Last), formatSeconds(times.Limit.Last))
	_, err := fmt.Fprintln(output, &line)
	return err
}

func (report *Report) formatVerdict() string {
	if report.Passed {
		return "PASS"
	}
	return "FAIL"
}
