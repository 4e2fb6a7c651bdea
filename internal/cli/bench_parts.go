package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/internal/tools/bench"
	"github.com/escrowd/escrowd/internal/tools/loadgen"
)

const defaultClockSkew = 10 * time.Millisecond

// newBenchStepCommand returns one step of a run that is split over several load machines.
func newBenchStepCommand(name, short string, flags *benchFlags, step func(*cobra.Command, *bench.Run) error) *cobra.Command {
	command := &cobra.Command{Use: name + " WORKLOAD.json", Short: short, Args: cobra.ExactArgs(1)}
	flags.addRunFlags(command)
	command.MarkFlagsOneRequired("dir", "config")
	command.MarkFlagsOneRequired("run")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		run, err := flags.loadRun(command, arguments[0])
		if err == nil && run.Cluster == nil {
			err = errors.New("--dir or --config must not be empty")
		}
		if err != nil {
			return err
		}
		return step(command, run)
	}
	return command
}

func addOutputFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "output", "", "file for the record that bench merge reads")
	command.MarkFlagsOneRequired("output")
}

func newBenchSetupCommand() *cobra.Command {
	return newBenchStepCommand("setup", "Step 1 of a split run: create the pools", &benchFlags{}, func(command *cobra.Command, run *bench.Run) error {
		if err := run.CreatePools(command.Context()); err != nil {
			return err
		}
		// An external fault injector needs the name to pause a hot show's broker.
		layout, pool := run.Cluster.Cluster, run.Cluster.FormatPoolName(0)
		for siteIndex, site := range layout.Sites {
			node := layout.GetNode(layout.GetBroker(pool, siteIndex).GetPreferredNode())
			fmt.Fprintf(command.OutOrStdout(), "pool=%s site=%s broker=%s\n", pool, site.Name, node.Name)
		}
		return nil
	})
}

func newBenchPartCommand() *cobra.Command {
	var flags benchFlags
	var outputPath, part, site string
	var startSeconds int64
	var isByShard bool
	command := newBenchStepCommand("part", "Step 2 of a split run: send one load machine's part of the traffic", &flags, func(command *cobra.Command, run *bench.Run) error {
		if err := selectPart(run, part, site); err != nil {
			return err
		}
		if run.Part.IsByShard = isByShard; isByShard && cmp.Or(run.IDKind, loadgen.IDsHashed) != loadgen.IDsHashed {
			return fmt.Errorf("--by-shard requires --ids=%s, not --ids=%s", loadgen.IDsHashed, run.IDKind)
		}
		if run.Start = time.Unix(startSeconds, 0); run.ClockSkew < 0 {
			return fmt.Errorf("--clock-skew=%v must not be negative", run.ClockSkew)
		}
		record, err := run.SendPart(command.Context())
		if err != nil {
			return err
		}
		err = record.Summary.Verdict.GetError()
		return errors.Join(err, bench.WriteFile(outputPath, record.Write), saveHistory(run, flags.historyPath, err != nil))
	})
	flags.addLoadFlags(command)
	addOutputFlag(command, &outputPath)
	command.Flags().StringVar(&part, "part", "1/1", "I/N: send the Ith of N equal parts")
	command.Flags().StringVar(&site, "site", "", "divide only this site's attempts (default: those of all sites)")
	command.Flags().BoolVar(&isByShard, "by-shard", false, "divide the attempts by their home shard, which gives the Go client larger batches")
	command.Flags().Int64Var(&startSeconds, "start-at", 0, "start of the traffic in Unix seconds, the same for every part")
	command.Flags().DurationVar(&flags.run.ClockSkew, "clock-skew", defaultClockSkew, "largest error of a load machine's clock that the checks allow for")
	command.MarkFlagsOneRequired("start-at")
	return command
}

func selectPart(run *bench.Run, part, site string) error {
	numberText, countText, _ := strings.Cut(part, "/")
	number, numberErr := strconv.Atoi(numberText)
	count, countErr := strconv.Atoi(countText)
	if numberErr != nil || countErr != nil || number < 1 || number > count {
		return fmt.Errorf("--part=%q must be I/N with 1 <= I <= N", part)
	}
	run.Part.Index, run.Part.Count = number-1, count
	if site != "" {
		var found bool
		if run.Part.Site, found = run.Cluster.Cluster.FindSite(site); !found {
			return fmt.Errorf("--site=%q is not in the cluster", site)
		}
	}
	return nil
}

func newBenchSampleCommand() *cobra.Command {
	var outputPath, machineName, pidDirectory string
	var startSeconds int64
	const short = "Beside step 2, on any machine: record where its time goes, until SIGTERM or the drain timeout"
	command := newBenchStepCommand("sample", short, &benchFlags{}, func(command *cobra.Command, run *bench.Run) error {
		if machineName == "" {
			return errors.New("--machine must not be empty")
		}
		run.Start = time.Unix(startSeconds, 0)
		record, err := run.SampleMachine(command.Context(), machineName, pidDirectory)
		if record == nil {
			return fmt.Errorf("--pid-dir=%s: %w", pidDirectory, err)
		}
		return errors.Join(err, bench.WriteFile(outputPath, record.Write))
	})
	addOutputFlag(command, &outputPath)
	hostname, _ := os.Hostname() // Without one, --machine is required.
	command.Flags().StringVar(&machineName, "machine", hostname, "name of this machine in the report")
	command.Flags().StringVar(&pidDirectory, "pid-dir", "", "directory with a file NODE.pid for each node on this machine, and any other NAME.pid for each part")
	command.Flags().Int64Var(&startSeconds, "start-at", 0, "start of the traffic in Unix seconds, as for the parts")
	command.MarkFlagsOneRequired("pid-dir")
	command.MarkFlagsOneRequired("start-at")
	return command
}

func newBenchAuditCommand() *cobra.Command {
	var outputPath string
	command := newBenchStepCommand("audit", "Step 3 of a split run: audit the pools once every part has ended", &benchFlags{}, func(command *cobra.Command, run *bench.Run) error {
		record, err := run.AuditPools(command.Context())
		if err != nil {
			return err
		}
		return bench.WriteFile(outputPath, record.Write)
	})
	addOutputFlag(command, &outputPath)
	return command
}

func newBenchMergeCommand() *cobra.Command {
	var output reportFlags
	command := &cobra.Command{
		Use:   "merge RECORD...",
		Short: "Step 4 of a split run: check and report the records of all parts, the audit and any samplers",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) (err error) {
			records := make([]*bench.Record, len(paths))
			for index, path := range paths {
				if records[index], err = bench.ReadRecord(path); err != nil {
					return err
				}
			}
			report, err := bench.MergeRecords(records)
			if err != nil {
				return err
			}
			return errors.Join(output.writeReport(command, report), report.GetError())
		},
	}
	output.addFlags(command)
	return command
}

func newBenchFloorCommand() *cobra.Command {
	var flags benchFlags
	command := &cobra.Command{
		Use:   "floor",
		Short: "Measure this machine's fsync, and its round trip to each site of a cluster",
		Args:  cobra.NoArgs,
	}
	flags.addClusterFlags(command)
	workDirectory := command.Flags().String("work-dir", os.TempDir(), "directory on the disk to measure")
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := flags.openCluster()
		if err != nil {
			return err
		}
		waits, err := bench.MeasureFsync(*workDirectory)
		if err != nil {
			return fmt.Errorf("measure fsync in --work-dir=%s: %w", *workDirectory, err)
		}
		table := bench.NewWaitTable(command.OutOrStdout())
		table.AddRow("fsync in "+*workDirectory, bench.SummarizeWaits(&waits))
		for siteIndex := 0; cluster != nil && siteIndex < len(cluster.Cluster.Sites) && err == nil; siteIndex++ {
			waits, err = cluster.MeasureRoundTrip(command.Context(), cluster.ListAddresses(siteIndex))
			table.AddRow("round trip to "+cluster.Cluster.Sites[siteIndex].Name, bench.SummarizeWaits(&waits))
		}
		return errors.Join(table.Flush(), err)
	}
	return command
}
