package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/internal/base/buildinfo"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version, the Go version and the platform",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintf(command.OutOrStdout(), "escrowd %s %s %s/%s\n", buildinfo.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}
