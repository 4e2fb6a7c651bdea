// Command promisecheck checks the promises of escrowd from outside, on real processes. See docs/testing.md.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func main() {
	root := &cobra.Command{Use: "promisecheck", Short: "Check the promises of escrowd from outside", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newLoadCommand(), newReadBackCommand(), newCheckCommand())
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func addWorkloadFlags(flags *pflag.FlagSet, seed *uint64, ordersPerSecond *int) {
	flags.Uint64Var(seed, "seed", 1, "seed of the orders and of random actions")
	flags.IntVar(ordersPerSecond, "rate", 60, "orders per second")
}

func addProgressFlag(flags *pflag.FlagSet, timeout *time.Duration) {
	flags.DurationVar(timeout, "progress-timeout", 10*time.Second, "longest wait while the cluster must be available")
}

func requirePositive(flagName string, value int) error {
	if value <= 0 {
		return fmt.Errorf("--%s=%d must be positive", flagName, value)
	}
	return nil
}
