package cli

import (
	"context"

	"github.com/spf13/cobra"
)

func addFinalizeUpgradeCommand(group *cobra.Command, flags *remoteFlags) {
	command := flags.addCommand(group, "finalize-upgrade", "Enable the formats of a new release, after every node runs it", finalizeUpgrade)
	command.Long = `Raise the cluster version to the highest that the nodes' release supports, which enables that version's formats.

Until then, any node can return to the previous release. Afterwards, a build that lacks the version refuses to start.
The command fails unless every node responds and supports it. It is safe to repeat.`
}

func finalizeUpgrade(ctx context.Context, remote *remote, _ []string) error {
	result, err := remote.FinalizeUpgrade(ctx)
	if err != nil {
		return err
	}
	rows := &table{header: "CLUSTER VERSION"}
	rows.addRow(result.ClusterVersion)
	return remote.printResult(result, rows)
}
