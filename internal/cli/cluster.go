package cli

import "github.com/spf13/cobra"

func newClusterCommand() *cobra.Command {
	group, flags := newRemoteGroup("cluster", "Bootstrap, inspect, upgrade and repair a running cluster")
	addBootstrapCommand(group, flags)
	flags.addCommand(group, "status", "Print the state of every site, what has stopped, and what to do", printClusterStatus)
	addFinalizeUpgradeCommand(group, flags)
	addVouchCommand(group, flags)
	addRecoverCommand(group, flags)
	addBackupCommand(group, flags)
	addSettleCommand(group, flags)
	return group
}
