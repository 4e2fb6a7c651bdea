package cli

import (
	_ "embed"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/internal/tools/bench"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
	"github.com/escrowd/escrowd/internal/tools/loadgen"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

//go:embed demo.json
var demoWorkload []byte

const demoIntroduction = `This demo sells seats for 20 shows on a real cluster: 5 sites of 3 processes each, with 30 to
150 ms between sites. It pauses a server and splits the network, and then checks every answer.

`

// demoNotes explains the events of demo.json. It is keyed by the start of an event's text.
var demoNotes = map[string]string{
	"creating":              "Each show's seats are divided into rights, which a site can sell without asking another.",
	"sending":               "From 2 s on, one site rushes a hot show of 3,000 seats, and rights follow the demand.",
	"fault: pause":          "The server is frozen with rights in hand. Its two replicas elect a leader and sell them.",
	"fault ends: pause":     "The server wakes up. It cannot commit alone, so it cannot sell those rights again.",
	"fault: partition":      "Each side sells what it holds. Without rights a buyer gets 503, never a false sold_out.",
	"fault ends: partition": "Rights flow again: the waiting buyers get the last seats, and the rest a true sold_out.",
	"reading":               "Every request is sent once more, and must get its original answer.",
}

// demoNarrator prints the progress of the demo with an explanation of each event.
type demoNarrator struct{ bench.ProgressPrinter }

func (narrator *demoNarrator) ReportEvent(text string) {
	for prefix, note := range demoNotes {
		if strings.HasPrefix(text, prefix) {
			text += "\n   " + note
		}
	}
	narrator.ProgressPrinter.ReportEvent(text)
}

func (narrator *demoNarrator) ReportSecond(index int, second *loadgen.SecondMeasurements) {
	var retryCount int64
	for _, count := range second.Failures {
		retryCount += count
	}
	line := fmt.Sprintf("%5d s %5d granted %5d sold out %5d to retry", index+1, second.GrantCount, second.RefusalCount, retryCount)
	if second.Ordinary.GetCount() > 0 {
		waits := bench.SummarizeWaits(&second.Ordinary)
		line += fmt.Sprintf("   wait on ordinary shows: p50 %v ms, p99 %v ms", waits.P50, waits.P99)
	}
	narrator.PrintLine(line)
}

func newDemoCommand() *cobra.Command {
	var options devcluster.Options
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a small on-sale through a paused server and a split, in under 40 seconds",
		Args:  cobra.NoArgs,
	}
	command.Flags().IntVar(&options.BasePort, "base-port", 0, "first of 30 ports (default: a free range)")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		output := command.OutOrStdout()
		run := &bench.Run{
			Part: workload.Whole, Observer: &demoNarrator{bench.ProgressPrinter{Output: output}},
			Options: loadgen.Options{Driver: loadgen.DriverHTTP, TryTimeout: defaultTryTimeout}, DrainTimeout: defaultDrainTimeout,
		}
		if run.Workload, err = workload.Parse(demoWorkload); err != nil {
			return err
		}
		fmt.Fprint(output, demoIntroduction)
		if err := startBenchCluster(command.Context(), run, "", options); err != nil {
			return err
		}
		run.Cluster.RunID = "show"
		run.Observer.ReportEvent("the dashboard is at " + run.Cluster.FormatURL(run.Cluster.ListAddresses(0)[0]) + "/")
		return executeBench(command, run, "", func(report *bench.Report) error { return report.WriteVerdict(output) })
	}
	return command
}
