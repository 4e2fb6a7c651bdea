package cli

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/internal/cli/orderfile"
	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

var errCallsFlag = errors.New("--calls was replaced by --orders, whose file has one line per order instead of one per call: its last state as " +
	"`pool export --json` prints it, plus its request and operation_ids. Export that from your records; see docs/runbook.md#settle")

func addSettleCommand(group *cobra.Command, flags *remoteFlags) {
	command := &cobra.Command{Use: "settle [--orders FILE] [--assume-sold] [--dry-run]", Short: "End the quarantine after a recovery", Args: cobra.NoArgs}
	command.Long = `End the quarantine after "escrowd cluster recover". The recovered shards take the orders of FILE that are newer than their
records, and the units that no grant then holds go on sale again. With --assume-sold they are granted to ids of yours instead.
Pass at least one of the two. If no shard has survived, each pool ends closed unless its line opens it.

RISK: a settlement can oversell unless two statements are true, which no node can verify:
  1. No retired machine acknowledges anything more.
  2. FILE has the last acknowledged state of every order, and every decrease, that has changed after KNOWN UNTIL,
     or after the snapshot if disks were rolled back.

Nothing changes if a line is malformed or contradicts the records, if a pool has a negative surplus, or while a node runs
without the recovery. It is safe to interrupt, and to repeat with the same file. See docs/runbook.md#recover-and-settle.`
	var ordersPath string
	var options disaster.SettleOptions
	command.Flags().StringVar(&ordersPath, "orders", "", "JSON Lines `file` with one line per order, adjustment and pool")
	command.Flags().BoolVar(&options.AssumesSold, "assume-sold", false, "confirm the unexpired holds, and keep every uncertain unit off sale")
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "print the result, and change nothing")
	command.Flags().String("calls", "", "replaced by --orders")
	command.Flags().Lookup("calls").Hidden = true
	group.AddCommand(bindConfigAction(command, func(command *cobra.Command, file *config.File, _ []string) error {
		coordinator, err := flags.newCoordinator(command.Context(), file)
		switch {
		case command.Flags().Changed("calls"):
			err = errCallsFlag
		case err != nil:
		case command.Flags().Changed("orders"):
			options.Lines, err = readOrderFile(ordersPath)
		case !options.AssumesSold:
			err = errors.New("pass --orders or --assume-sold")
		}
		if err != nil {
			return err
		}
		result, err := coordinator.Settle(options)
		if err != nil && !errors.Is(err, disaster.ErrDeficit) {
			return err
		}
		return errors.Join(printSettlement(&remote{command: command, isJSON: flags.isJSON}, &result, options.IsDryRun || err != nil), err)
	}))
}

func readOrderFile(path string) (disaster.Lines, error) {
	content, err := config.ReadText(path)
	if err != nil {
		return disaster.Lines{}, fmt.Errorf("--orders: %w", err)
	}
	return orderfile.Parse(path, content)
}

func printSettlement(remote *remote, result *disaster.SettleResult, isUnchanged bool) error {
	pools := &table{header: "POOL\tALLOCATED\tQUARANTINED\tSURPLUS\tGRANTED TO"}
	for _, pool := range result.Pools {
		pools.addRow(pool.Pool, pool.Allocated, pool.Quarantined, pool.Surplus, cmp.Or(pool.GrantID, "-"))
	}
	err := remote.printResult(result, pools, makeRecoveryTable(result.Shards))
	switch {
	case len(result.Shards) == 0:
		remote.command.PrintErrln("No shard waits for a settlement.")
	case isUnchanged:
		remote.command.PrintErrf("The shards lack changes of %d lines. Nothing was settled.\n", result.RestoredCount)
	default:
		remote.command.PrintErrf("Restored %d lines, and settled every pool.\n", result.RestoredCount)
	}
	if result.ClosedPoolCount > 0 {
		remote.command.PrintErrf("No shard has survived, so the settlement closes the %d pools without a line that has open or windows. Open them with `escrowd pool open`.\n", result.ClosedPoolCount)
	}
	return err
}
