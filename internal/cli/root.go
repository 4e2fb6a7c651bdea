// Package cli implements the escrowd commands.
package cli

import "github.com/spf13/cobra"

// NewRootCommand returns the escrowd command with all its subcommands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:          "escrowd",
		Short:        "Grant slices of fixed pools from many servers without ever overselling",
		SilenceUsage: true,
	}
	root.AddCommand(newServeCommand(), newProxyCommand(), newPoolCommand(), newGrantCommand(), newEventsCommand(), newClusterCommand(), newDevCommand(), newFaultCommand(), newBenchCommand(), newDemoCommand(), newInitCommand(), newConfigCommand(), newNodeCommand(), newSiteCommand(), newTokenCommand(), newCertCommand(), newVersionCommand())
	restrictFlagSyntax(root)
	return root
}
