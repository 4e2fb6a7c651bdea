package cli

import (
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

const (
	defaultDevDirectory = "escrowd-dev"
	eventRetentionUsage = "how long a deleted pool keeps its events, its ids and its space; at least 10m"
)

func newDevCommand() *cobra.Command {
	var options devcluster.Options
	var roundTrip time.Duration
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster with emulated links between its sites",
		Long: `Run a cluster on loopback, one process per node and without credentials, until interrupted.

DIR/manifest.json lists the nodes once all are ready. Started again on the same DIR, the cluster
resumes with its data, layout, ports and round trips. Use "escrowd fault" to inject faults.`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", defaultDevDirectory, "directory for the configuration, data and logs")
	flags.IntVar(&options.SiteCount, "sites", devcluster.DefaultSiteCount, "number of sites")
	flags.IntVar(&options.NodesPerSite, "nodes-per-site", devcluster.DefaultNodesPerSite, "number of nodes in each site")
	flags.IntVar(&options.ReplicaCount, "replicas", 0, "replicas per shard, 3 or 1 (default 3, or 1 with fewer than 3 nodes per site)")
	flags.IntVar(&options.MaxBrokerCount, "brokers", config.DefaultMaxBrokerCount, "largest number of a site's shards that broker pools")
	flags.IntVar(&options.BasePort, "base-port", devcluster.DefaultBasePort, "first port; each node uses two")
	flags.DurationVar(&roundTrip, "rtt", devcluster.DefaultRoundTrip, "round trip between sites")
	eventRetention := flags.Duration("event-retention", config.DefaultEventRetention, eventRetentionUsage)
	flags.BoolVar(&options.IsTemporary, "temporary", false, "delete the nodes' watermarks at the end, for a test that then deletes DIR")
	flags.Lookup("temporary").Hidden = true

	command.RunE = func(command *cobra.Command, _ []string) error {
		// A flag that was not given must not override what the directory stores.
		for name, value := range map[string]*int{
			"sites": &options.SiteCount, "nodes-per-site": &options.NodesPerSite,
			"replicas": &options.ReplicaCount, "brokers": &options.MaxBrokerCount, "base-port": &options.BasePort,
		} {
			if !flags.Changed(name) {
				*value = 0
			} else if *value < 1 {
				return fmt.Errorf("--%s=%d must be positive", name, *value)
			}
		}
		if flags.Changed("event-retention") {
			options.EventRetention = eventRetention
		}
		if flags.Changed("rtt") {
			options.RoundTrip = func(int, int) time.Duration { return roundTrip }
		}
		options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		cluster, err := devcluster.Start(command.Context(), options)
		if err != nil {
			return err
		}
		defer cluster.Stop()
		if err := printDevCluster(command.OutOrStdout(), options.Directory, cluster.GetManifest()); err != nil {
			return err
		}
		<-command.Context().Done()
		return nil
	}
	return command
}

func printDevCluster(output io.Writer, directory string, manifest devcluster.Manifest) error {
	table := &table{header: "SITE\tNODES\tFIRST URL\tLAST URL"}
	for _, site := range manifest.Sites {
		first, last := site.Nodes[0], site.Nodes[len(site.Nodes)-1]
		table.addRow(site.Name, first.Name+".."+last.Name, first.URL, last.URL)
	}
	if err := printTables(output, table); err != nil {
		return err
	}
	_, err := fmt.Fprintf(output, "\nReady. The dashboard is at %s/ and the logs are in %s/logs. Press Ctrl-C to stop.\n",
		manifest.Sites[0].Nodes[0].URL, directory)
	return err
}
