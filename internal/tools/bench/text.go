package bench

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"

	"github.com/escrowd/escrowd/internal/tools/history"
	"github.com/escrowd/escrowd/internal/tools/loadgen"
)

func (wait Milliseconds) String() string {
	switch {
	case math.IsInf(float64(wait), 0):
		return "inf"
	case wait < 10:
		return fmt.Sprintf("%.2f", float64(wait))
	case wait < 100:
		return fmt.Sprintf("%.1f", float64(wait))
	}
	return fmt.Sprintf("%.0f", float64(wait))
}

// WaitTable prints rows of percentiles.
type WaitTable struct{ *tabwriter.Writer }

// NewWaitTable starts a table. The caller must call Flush.
func NewWaitTable(output io.Writer) WaitTable {
	table := WaitTable{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
	fmt.Fprintf(table, "WAIT IN MS\t%9s%9s%9s%9s%9s%9s\n", "COUNT", "P50", "P90", "P99", "P99.9", "MAX")
	return table
}

// AddRow prints waits, unless there are none.
func (table WaitTable) AddRow(label string, waits Waits) {
	if waits.Count > 0 {
		fmt.Fprintf(table, "%s\t%9d%9s%9s%9s%9s%9s\n", label, waits.Count, waits.P50, waits.P90, waits.P99, waits.P999, waits.Max)
	}
}

// WriteText prints the whole report.
func (report *Report) WriteText(output io.Writer) error {
	fmt.Fprintf(output, "\nWorkload %q: run=%s nodes=%d driver=%s ids=%s parts=%d answers=%d\n\n",
		report.Workload, report.RunID, report.NodeCount, report.Driver, report.IDKind, report.PartCount, report.AnswerCount)
	table := NewWaitTable(output)
	table.AddRow("ordinary shows, while they have seats", report.Ordinary)
	for _, site := range report.Sites {
		label := "  in " + site.Name
		if site.ClientCount > 0 {
			label += fmt.Sprintf(", clients=%d", site.ClientCount)
		}
		table.AddRow(label, site.Waits)
	}
	table.AddRow("hot shows, while they have seats", report.Hot)
	table.AddRow("all attempts with seats", report.WithSeats)
	table.AddRow("  of pools then under 80% allocated", report.Early)
	table.AddRow("all refusals", report.Waits[classNames[loadgen.ClassRefusals].key])
	table.AddRow("all attempts", report.Attempts)
	for index, stream := range report.Streams {
		for _, class := range classNames {
			table.AddRow(fmt.Sprintf("stream %d: %s", index, class.label), stream.Waits[class.key])
		}
	}
	table.AddRow("availability reads", report.Reads)
	table.AddRow("generator lag", report.GeneratorLag)
	table.AddRow("floor: round trip to a node", report.FloorRoundTrip)
	table.AddRow("floor: fsync", report.FloorFsync)
	if err := table.Flush(); err != nil {
		return err
	}
	report.WorstSeconds.writeText(output)
	report.writeFailures(output)
	if report.CutSales.AttemptsWithSeats > 0 {
		fmt.Fprintf(output, "During cuts: %v\n", report.CutSales)
	}
	if report.Reads.Count > 0 {
		fmt.Fprintf(output, "Availability reads: %d failed and %d were incomplete, of %d\n", report.Reads.UnansweredCount, report.IncompleteReadCount, report.Reads.Count)
	}
	report.writeCost(output)
	if err := report.Time.writeText(output); err != nil {
		return err
	}
	return report.WriteVerdict(output)
}

func (report *Report) writeFailures(output io.Writer) {
	if len(report.Failures) == 0 {
		fmt.Fprintln(output, "Failed tries: none")
	}
	for _, reason := range slices.Sorted(maps.Keys(report.Failures)) {
		var intervals []string
		for start := 0; start < len(report.Seconds); start++ {
			end := start
			for end < len(report.Seconds) && report.Seconds[end].Failures[reason] > 0 {
				end++
			}
			if end > start {
				intervals, start = append(intervals, fmt.Sprintf("%d-%d s", start, end)), end
			}
		}
		if maxIntervalCount := 8; len(intervals) > maxIntervalCount {
			intervals = append(intervals[:maxIntervalCount], "...")
		}
		fmt.Fprintf(output, "Failed tries: %d %s, at %s\n", report.Failures[reason], reason, strings.Join(intervals, ", "))
	}
	for _, site := range report.Sites {
		if site.UnavailableCount > 0 {
			fmt.Fprintf(output, "Site %s: %d of %d attempts on ordinary shows (%.2f%%) got a 503 or no final answer\n",
				site.Name, site.UnavailableCount, site.Waits.Count, 100*float64(site.UnavailableCount)/float64(site.Waits.Count))
		}
	}
}

func (report *Report) writeCost(output io.Writer) {
	cost := &report.Cost
	fmt.Fprintf(output, "Per answer: %.1f µs of CPU, %.3f peer messages, %.3f rebalance messages, %.3f transfers, %.3f fsyncs, %.0f bytes to disk\n",
		cost.CPUMicroseconds, cost.PeerMessages, cost.RebalanceMessages, cost.Transfers, cost.Fsyncs, cost.DiskBytes)
	if cost.ProxyCPUMicroseconds > 0 {
		fmt.Fprintf(output, "Proxies: %.1f µs of CPU per answer, ids included\n", cost.ProxyCPUMicroseconds)
	}
	fmt.Fprintf(output, "Cluster: %.0f transfers/s, %.0f elections, peak memory %.0f MiB in all and %.0f MiB on one node; the busiest used %.2f cores\n",
		cost.TransfersPerSecond, cost.Elections, cost.PeakMemory, cost.PeakNodeMemory, cost.PeakNodeCores)
	for index, stream := range report.Streams {
		fmt.Fprintf(output, "Stream %d: %d seats granted; meanwhile %.3f rebalance messages and %.3f peer messages per seat\n",
			index, stream.GrantedUnits, stream.RebalanceMessagesPerSeat, stream.PeerMessagesPerSeat)
	}
}

// WriteVerdict prints the sales, the audit and the result of each check.
func (report *Report) WriteVerdict(output io.Writer) error {
	seats, audit := &report.Seats, &report.Audit
	formatSales := func(sold, ideal int64) string {
		return fmt.Sprintf("%d; an ideal central counter sells %d (%.2f%%)", sold, ideal, 100*divideOrZero(float64(sold), float64(ideal)))
	}
	fmt.Fprintf(output, "\nSeats sold: %s\n", formatSales(seats.Sold, seats.IdealSold))
	if seats.SoldOutPoolCount > 0 {
		fmt.Fprintf(output, "Seats sold in sold-out pools (%d): %s\n", seats.SoldOutPoolCount, formatSales(seats.SoldOutSold, seats.SoldOutIdealSold))
	}
	fmt.Fprintf(output, "Seats left that a refused or waiting buyer could have had: %d\n", seats.Missed)
	fmt.Fprintf(output, "Audit: %d allocated + %d free + %d in flight, of %d; %d of %d pools balanced; one pass took %v ms\n",
		audit.Allocated, audit.Free, audit.InFlight, audit.Limit, audit.BalancedCount, audit.PoolCount, audit.Duration)
	fmt.Fprintf(output, "\nHistory: %d calls on %d ids", report.History.CallCount, report.History.IDCount)
	if report.ClockSkew > 0 {
		fmt.Fprintf(output, ", allowing %v ms of error per clock", report.ClockSkew)
	}
	fmt.Fprintln(output)
	for _, promise := range history.Promises {
		if promise == history.NoStaleStatus && report.Reads.Count == report.Reads.UnansweredCount+report.IncompleteReadCount {
			continue // No status was complete.
		}
		if violations, found := report.History.Violations[promise]; found {
			fmt.Fprintf(output, "  FAIL  %s: %d violations\n", promise, violations.Count)
		} else if promise == history.ExpiryOnTime && report.History.AllowsLateExpiry {
			fmt.Fprintf(output, "  -     %s: not required under faults\n", promise)
		} else if report.History.IDCount == 0 {
			fmt.Fprintf(output, "  ?     %s: not checked, since the history has no id\n", promise)
		} else if missing := report.History.ListMissingEvidence(promise); len(missing) > 0 {
			fmt.Fprintf(output, "  ?     %s: not checked for %s\n", promise, strings.Join(missing, ", and for "))
		} else {
			fmt.Fprintf(output, "  ok    %s\n", promise)
		}
	}
	_, err := fmt.Fprintf(output, "\nVerdict: %s\n", report.formatVerdict())
	return err
}

// ProgressPrinter is an Observer that prints one line per event and per second.
type ProgressPrinter struct {
	Output io.Writer
	mutex  sync.Mutex
}

// ReportEvent implements Observer.
func (printer *ProgressPrinter) ReportEvent(text string) { printer.PrintLine("-- " + text) }

// ReportSecond implements Observer.
func (printer *ProgressPrinter) ReportSecond(index int, second *loadgen.SecondMeasurements) {
	columns := []string{fmt.Sprintf("%5d s %8d granted %8d refused", index+1, second.GrantCount, second.RefusalCount)}
	for _, class := range []struct {
		label string
		waits *loadgen.Histogram
	}{{"ordinary", &second.Ordinary}, {"hot", &second.Hot}, {"refusals", &second.Refusals}} {
		if class.waits.GetCount() > 0 {
			columns = append(columns, fmt.Sprintf("%s p99 %5s ms", class.label, SummarizeWaits(class.waits).P99))
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(second.Failures)) {
		columns = append(columns, fmt.Sprintf("%d %s", second.Failures[reason], reason))
	}
	printer.PrintLine(strings.Join(columns, "   "))
}

// PrintLine prints one line, which no concurrent line interrupts.
func (printer *ProgressPrinter) PrintLine(line string) {
	printer.mutex.Lock()
	defer printer.mutex.Unlock()
	fmt.Fprintln(printer.Output, line)
}
