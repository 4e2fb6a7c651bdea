package cli

import (
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/internal/base/durable"
	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

type initOptions struct {
	siteOptions
	directory      string
	replicaCount   int
	basePort       int
	sharedNames    []string
	eventRetention time.Duration
}

func newInitCommand() *cobra.Command {
	var options initOptions
	command := &cobra.Command{
		Use:   "init SITE=HOST,HOST,HOST...",
		Short: "Write the configuration, certificates and tokens of a new cluster",
		Long: `Write the configuration, certificates and tokens of a new cluster.

Each of a site's first 40 nodes, or --brokers if that is more, gets one shard. The rest are spares.
Hashed ids and brokers stay on these sites and shards, also after more are added.
Each site needs as many hosts as a shard has replicas.`,
		Example: "  escrowd init --dir cluster fra=10.0.1.1,10.0.1.2,10.0.1.3 iad=10.0.2.1,10.0.2.2,10.0.2.3",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.initializeCluster(command.OutOrStdout(), arguments)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.directory, "dir", "cluster", "output directory, which must be empty or missing")
	options.addFlags(command)
	flags.IntVar(&options.replicaCount, "replicas", config.DefaultReplicaCount, "replicas per shard: 3, or 1 for a single copy")
	flags.DurationVar(&options.eventRetention, "event-retention", config.DefaultEventRetention, eventRetentionUsage)
	flags.IntVar(&options.basePort, "base-port", config.DefaultBasePort, "first port on each host; each node uses two")
	addSharedNameFlag(command, &options.sharedNames)
	return command
}

func (options *initOptions) initializeCluster(output io.Writer, siteArguments []string) error {
	cluster, err := options.buildCluster(siteArguments)
	if err != nil {
		return err
	}
	file := &config.File{Path: filepath.Join(options.directory, config.FileName), Cluster: cluster}
	if err := file.Validate(); err != nil {
		return err
	}
	if err := durable.CreateDirectory(options.directory, 0o755); err != nil {
		return err
	}
	if err := config.RunLocked(file.Path, func() error { return options.writeFiles(file) }); err != nil {
		return err
	}
	if err := printLayout(output, cluster); err != nil {
		return err
	}
	fmt.Fprintf(output, `
Copy to each host: %[1]s, %[2]s, %[3]s and its own nodes' files from %[4]s.
Keep %[5]s off the hosts: it holds the CA key and the read, sell and admin tokens.
Start each node with: escrowd serve --config %[1]s --node NODE --data-dir DIR
Then create the shards, once: escrowd cluster bootstrap --url NODE_URL --ca-file %[2]s --token-file %[5]s/admin.token
`, file.Path, file.ResolvePath(file.Security.CAFile), file.ResolvePath(file.Security.TokensFile),
		file.ResolvePath(file.Security.CertificateDirectory), file.ResolvePath(credentials.PrivateDirectory))
	return nil
}

func (options *initOptions) writeFiles(file *config.File) error {
	if entries, _ := os.ReadDir(options.directory); len(entries) > 0 {
		return fmt.Errorf("--dir=%s is not empty; init never overwrites a cluster's identity", options.directory)
	}
	if err := credentials.CreateAll(file); err != nil {
		return err
	}
	return file.Save()
}

func (options *initOptions) buildCluster(siteArguments []string) (*topology.Cluster, error) {
	cluster := &topology.Cluster{ID: rand.Text(), ReplicaCount: options.replicaCount, SharedNames: options.sharedNames, EventRetention: options.eventRetention}
	for _, argument := range siteArguments {
		if _, err := options.appendSite(cluster, argument, options.basePort, 0); err != nil {
			return nil, err
		}
	}
	return cluster, nil
}
