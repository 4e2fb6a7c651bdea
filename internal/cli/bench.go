package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/tools/bench"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
	"github.com/escrowd/escrowd/internal/tools/loadgen"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

const (
	defaultTryTimeout   = 250 * time.Millisecond
	defaultDrainTimeout = 30 * time.Second
)

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench WORKLOAD.json",
		Short: "Run a workload with faults, check every answer and report the waits",
		Long: `Send a workload's open-loop traffic, inject its faults, check the history of all calls against
the promises, and report waits, sales and costs. The exit status is not 0 if a check fails.

Without --dir or --config, it starts the cluster that the workload describes. The subcommands
split one run over several load machines. docs/benchmarking.md has the file format.`,
		Args: cobra.ExactArgs(1),
	}
	var flags benchFlags
	var output reportFlags
	var startOptions devcluster.Options
	flags.addRunFlags(command)
	flags.addLoadFlags(command)
	output.addFlags(command)
	workDirectory := command.Flags().String("work-dir", "", "directory on the disk under test, for a cluster that bench starts (default: the temporary directory)")
	command.Flags().IntVar(&startOptions.BasePort, "base-port", 0, "first port of a cluster that bench starts (default: a free range)")
	command.Flags().IntVar(&startOptions.ReplicaCount, "replicas", 0, "replicas per shard, 3 or 1, of a cluster that bench starts (default 3)")
	command.Flags().IntVar(&startOptions.MaxBrokerCount, "brokers", config.DefaultMaxBrokerCount, "largest number of brokers per site of a cluster that bench starts")
	for _, name := range []string{"work-dir", "base-port", "replicas", "brokers"} {
		command.MarkFlagsMutuallyExclusive("dir", "config", name)
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed("replicas") && startOptions.ReplicaCount == 0 {
			return errors.New("--replicas=0 must be 3 or 1")
		}
		if startOptions.MaxBrokerCount < 1 {
			return fmt.Errorf("--brokers=%d must be positive", startOptions.MaxBrokerCount)
		}
		run, err := flags.loadRun(command, arguments[0])
		if err != nil {
			return err
		}
		if run.Cluster == nil {
			if err := startBenchCluster(command.Context(), run, *workDirectory, startOptions); err != nil {
				return err
			}
			// Pool names select brokers, so a fixed name makes runs comparable.
			run.Cluster.RunID = cmp.Or(flags.runID, "show")
		}
		return executeBench(command, run, flags.historyPath, func(report *bench.Report) error { return output.writeReport(command, report) })
	}
	command.AddCommand(newBenchSetupCommand(), newBenchPartCommand(), newBenchSampleCommand(), newBenchAuditCommand(), newBenchMergeCommand(), newBenchFloorCommand())
	return command
}

func startBenchCluster(ctx context.Context, run *bench.Run, workDirectory string, options devcluster.Options) (err error) {
	size := &run.Workload.Cluster
	run.Observer.ReportEvent(fmt.Sprintf("starting %d sites of %d nodes", size.SiteCount, size.NodesPerSite))
	run.Cluster, err = bench.StartCluster(ctx, size, workDirectory, options)
	return err
}

// executeBench does a whole run, and then stops the cluster if this process started it.
func executeBench(command *cobra.Command, run *bench.Run, historyPath string, writeReport func(*bench.Report) error) error {
	report, err := run.Execute(command.Context())
	if err == nil {
		err = errors.Join(writeReport(report), report.GetError(), saveHistory(run, historyPath, !report.Passed))
	}
	logDirectory, stopErr := run.Cluster.Stop(err != nil && command.Context().Err() == nil)
	if logDirectory != "" {
		run.Observer.ReportEvent("the nodes' logs are in " + logDirectory)
	}
	return errors.Join(err, stopErr)
}

// saveHistory writes the history if path is set, or else if the run has failed.
func saveHistory(run *bench.Run, path string, hasFailed bool) error {
	if path == "" && !hasFailed {
		return nil
	}
	if path == "" {
		directory, err := os.MkdirTemp("", "escrowd-history-")
		if err != nil {
			return err
		}
		path = filepath.Join(directory, "history.jsonl.gz")
	}
	run.Observer.ReportEvent("saving the history in " + path)
	return bench.WriteFile(path, run.WriteHistory)
}

// benchFlags holds the flags that bench and its subcommands share.
type benchFlags struct {
	directory, configPath, tokenFile string
	runID, historyPath               string
	scale                            float64
	skipsFaults, skipsReads          bool
	run                              bench.Run
}

func (values *benchFlags) addClusterFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&values.directory, "dir", "", "use the cluster that escrowd dev runs in this directory")
	flags.StringVar(&values.configPath, "config", "", "use the cluster that this configuration file describes")
	flags.StringVar(&values.tokenFile, "token-file", "", "file that holds an admin token (or the token itself in $ESCROWD_TOKEN)")
	command.MarkFlagsMutuallyExclusive("dir", "config")
}

func (values *benchFlags) addRunFlags(command *cobra.Command) {
	values.addClusterFlags(command)
	flags := command.Flags()
	flags.StringVar(&values.runID, "run", "", "unused name that prefixes the run's pools and ids")
	flags.Float64Var(&values.scale, "scale", 1, "factor for every rate, and for the number of shows or else every pool limit")
	flags.BoolVar(&values.skipsFaults, "skip-faults", false, "remove the workload's faults")
	flags.BoolVar(&values.skipsReads, "skip-reads", false, "remove the workload's availability reads")
	flags.DurationVar(&values.run.DrainTimeout, "drain-timeout", defaultDrainTimeout, "time to wait for answers after the traffic and the faults have ended")
	values.run.Driver, values.run.TryTimeout = loadgen.DriverHTTP, defaultTryTimeout
}

func (values *benchFlags) addLoadFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&values.run.Driver, "driver", loadgen.DriverHTTP, "http for one plain request per call, client for the Go client, or proxy for plain requests through escrowd proxy")
	flags.StringVar(&values.run.IDKind, "ids", "", "adaptive for ids that name the fastest shard, pool for ids that name their pool, or hashed (default: hashed with --driver http or --by-shard, else adaptive)")
	flags.IntVar(&values.run.ClientCount, "clients", 0,
		fmt.Sprintf("independent clients or proxies per site in this process (default: %d divided by the number of parts; 1 with --by-shard)", loadgen.DefaultSiteClientCount))
	flags.IntVar(&values.run.ReadProxyCount, "read-proxies", 0, "proxies per site that this process starts for the availability reads (default: the reads go to the nodes)")
	flags.DurationVar(&values.run.TryTimeout, "try-timeout", defaultTryTimeout, "time after which the http driver also tries the next node")
	flags.BoolVar(&values.run.HasExternalFaults, "external-faults", false, "another tool injects faults: skip those of the workload, and allow late expiries")
	flags.StringVar(&values.historyPath, "history", "", "write every call to this file as gzipped JSON Lines (default: a temporary file, if the run fails)")
}

// openCluster returns nil if the flags name no cluster.
func (values *benchFlags) openCluster() (*bench.Cluster, error) {
	configPath := values.configPath
	if values.directory != "" {
		if _, err := devcluster.ReadManifest(values.directory); err != nil {
			return nil, err
		}
		configPath = filepath.Join(values.directory, config.FileName)
	}
	if configPath == "" {
		return nil, nil
	}
	file, err := config.Load(configPath)
	if err != nil {
		return nil, err
	}
	cluster := &bench.Cluster{Target: loadgen.Target{Cluster: file.Cluster}, Directory: values.directory}
	if file.Security != nil {
		var tokenErr error
		cluster.Token, tokenErr = readToken(values.tokenFile)
		cluster.CAFile = file.ResolvePath(file.Security.CAFile)
		cluster.TLS, err = readTLSConfig("security.ca_file", cluster.CAFile)
		err = errors.Join(err, tokenErr)
	}
	return cluster, err
}

// loadRun checks the flags, and reads the workload and the existing cluster, if any.
func (values *benchFlags) loadRun(command *cobra.Command, workloadPath string) (run *bench.Run, err error) {
	run = &values.run
	run.Part, run.Observer = workload.Whole, &bench.ProgressPrinter{Output: command.ErrOrStderr()}
	runID := cmp.Or(values.runID, "bench-"+strconv.FormatInt(time.Now().UnixMicro(), 36))
	if run.TryTimeout < time.Millisecond || run.DrainTimeout < time.Millisecond {
		return nil, fmt.Errorf("--try-timeout=%v and --drain-timeout=%v must be at least 1ms", run.TryTimeout, run.DrainTimeout)
	}
	if err := errors.Join(run.Validate(), config.ValidateName("--run", runID)); err != nil {
		return nil, err
	}
	if run.Workload, err = workload.Load(workloadPath); err != nil {
		return nil, err
	}
	if values.skipsFaults {
		run.Workload.Faults, run.Workload.RandomFaults = nil, nil
	}
	for index := 0; values.skipsReads && index < len(run.Workload.Streams); index++ {
		run.Workload.Streams[index].ReadsPerAttempt = 0
	}
	if values.scale != 1 {
		if err := run.Workload.ScaleLoad(values.scale); err != nil {
			return nil, err
		}
	}
	if run.Cluster, err = values.openCluster(); run.Cluster != nil {
		run.Cluster.RunID = runID
	}
	return run, err
}

// reportFlags selects the outputs of a report.
type reportFlags struct {
	isJSON, isSummary    bool
	plotPath, filePrefix string
}

func (values *reportFlags) addFlags(command *cobra.Command) {
	command.Flags().BoolVar(&values.isJSON, "json", false, "print the report as JSON, with figures for each second")
	command.Flags().BoolVar(&values.isSummary, "summary", false, "print the main figures as one line")
	command.MarkFlagsMutuallyExclusive("json", "summary")
	command.Flags().StringVar(&values.plotPath, "plot", "", "write an SVG plot of waits over time to this file")
	command.Flags().StringVar(&values.filePrefix, "report-files", "", "also write the report to this path plus .txt, and plus .json")
}

func (values *reportFlags) writeReport(command *cobra.Command, report *bench.Report) error {
	writeJSON := func(output io.Writer) error { return json.NewEncoder(output).Encode(report) }
	if values.filePrefix != "" {
		if err := errors.Join(bench.WriteFile(values.filePrefix+".txt", report.WriteText), bench.WriteFile(values.filePrefix+".json", writeJSON)); err != nil {
			return err
		}
	}
	write := report.WriteText
	if values.isJSON {
		write = writeJSON
	} else if values.isSummary {
		write = report.WriteSummary
	}
	if err := write(command.OutOrStdout()); err != nil || values.plotPath == "" {
		return err
	}
	return bench.WriteFile(values.plotPath, report.WritePlot)
}
