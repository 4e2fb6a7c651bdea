package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
)

func addBootstrapCommand(group *cobra.Command, flags *remoteFlags) {
	command := flags.addCommand(group, "bootstrap", "Create the shards of a new cluster", bootstrapCluster)
	command.Long = `Create the shards of a new cluster. A node on an empty directory only joins shards that exist.

The command waits up to --timeout for every node of the configuration, and returns when all shards serve. It needs to
reach only one node. On a cluster that has been bootstrapped it changes nothing.

Run it once, and not at each start: if every data directory were unmounted, it would create a second, empty cluster.`
	command.PreRun = func(*cobra.Command, []string) { flags.waitsForStart = true }
}

func bootstrapCluster(ctx context.Context, remote *remote, _ []string) error {
	status, err := remote.Bootstrap(ctx)
	switch {
	case err == nil && !remote.isJSON:
		_, err = fmt.Fprintln(remote.command.OutOrStdout(), "Every shard has been created.")
		return err
	case err == nil:
		return remote.printResult(status)
	case len(status.Pending) == 0:
		return err
	}
	rows := &table{header: "SHARD\tPROBLEM"}
	for _, pending := range status.Pending {
		rows.addRow(pending.Shard, pending.Problem)
	}
	return errors.Join(remote.printResult(status, rows), fmt.Errorf("shardCount=%d shards are pending; it is safe to repeat the command: %w", len(status.Pending), err))
}
