package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// configAction is the body of a command that works on the configuration file.
type configAction func(command *cobra.Command, file *config.File, arguments []string) error

// bindConfigAction gives command a --config flag, and makes it run action on the loaded file.
func bindConfigAction(command *cobra.Command, action configAction) *cobra.Command {
	path := command.Flags().String("config", config.FileName, "cluster configuration file")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		file, err := config.Load(*path)
		if err != nil {
			return err
		}
		return action(command, file, arguments)
	}
	return command
}

// bindConfigEdit is bindConfigAction for an action that writes the configuration or the credentials.
func bindConfigEdit(command *cobra.Command, action configAction) *cobra.Command {
	return bindConfigAction(command, func(command *cobra.Command, file *config.File, arguments []string) error {
		return config.Edit(file.Path, func(file *config.File) error { return action(command, file, arguments) })
	})
}

// requireSecurity restricts action to clusters that have credentials.
func requireSecurity(action configAction) configAction {
	return func(command *cobra.Command, file *config.File, arguments []string) error {
		if file.Security == nil {
			return fmt.Errorf("%s has no [security] table, so the cluster uses no credentials", file.Path)
		}
		return action(command, file, arguments)
	}
}

func newConfigCommand() *cobra.Command {
	check := &cobra.Command{Use: "check", Short: "Validate a configuration file and print its nodes", Args: cobra.NoArgs}
	previousPath := check.Flags().String("previous", "", "also check that the file may replace this one in a running cluster")
	bindConfigAction(check, func(command *cobra.Command, file *config.File, _ []string) error {
		var previousCluster *topology.Cluster
		if *previousPath != "" {
			previous, err := config.Load(*previousPath)
			if err != nil {
				return err
			}
			if err := config.CheckSuccessor(previous.Cluster, file.Cluster); err != nil {
				return fmt.Errorf("%s cannot replace %s: %w", file.Path, previous.Path, err)
			}
			previousCluster = previous.Cluster
		}
		// Scripts read the layout, also of a running cluster that has similar labels.
		if err := printLayout(command.OutOrStdout(), file.Cluster); err != nil {
			return err
		}
		if err := config.CheckHostLabels(previousCluster, file.Cluster); err != nil {
			return fmt.Errorf("%s: %w", file.Path, err)
		}
		return nil
	})
	return newCommandGroup("config", "Work with the cluster configuration file", check)
}

func printLayout(output io.Writer, cluster *topology.Cluster) error {
	table := &table{header: "NODE\tHOST\tCLIENT ADDRESS\tPEER ADDRESS\tSTATE"}
	for _, id := range cluster.ListNodes() {
		node, state := cluster.GetNode(id), "founding"
		switch shard, hasShard := cluster.FindPreferredShard(id); {
		case node.IsRemoved():
			state = "removed"
		case node.Drained:
			state = "drained"
		case !hasShard:
			state = "spare"
		case cluster.GetShardMapVersion(shard) > 0:
			state = "added"
		}
		table.addRow(node.Name, node.Host, node.ClientAddress, node.PeerAddress, state)
	}
	return printTables(output, table)
}
