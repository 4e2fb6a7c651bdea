package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/client"
)

func newPoolCommand() *cobra.Command {
	group, flags := newRemoteGroup("pool", "Create, read, adjust, audit, export and delete pools")

	var siteWeights map[string]int64
	flags.addCommand(group, "create NAME LIMIT", "Create a pool", func(ctx context.Context, remote *remote, arguments []string) error {
		return createPool(ctx, remote, arguments[0], arguments[1], siteWeights)
	}).Flags().StringToInt64Var(&siteWeights, "site-weights", nil, "each site's part of the first distribution, such as fra=3,nyc=1")

	var adjustment client.Adjustment
	adjust := flags.addCommand(group, "adjust POOL", "Raise or lower a pool's limit by --delta", func(ctx context.Context, remote *remote, arguments []string) error {
		adjustment.Pool = arguments[0]
		return adjustPool(ctx, remote, adjustment)
	})
	adjust.Flags().Int64Var(&adjustment.Delta, "delta", 0, "units to add, or to remove if negative")
	adjust.Flags().StringVar(&adjustment.ID, "id", "", "request id (default: a new one)")
	cobra.CheckErr(adjust.MarkFlagRequired("delta"))

	var force bool
	flags.addCommand(group, "delete POOL", "Delete a pool; its name cannot be used again", func(ctx context.Context, remote *remote, arguments []string) error {
		return remote.DeletePool(ctx, arguments[0], force)
	}).Flags().BoolVar(&force, "force", false, "delete even while units are allocated")

	flags.addCommand(group, "get POOL", "Print a pool's status", printPool)
	flags.addCommand(group, "list", "Print the status of every pool", printPoolList)
	flags.addCommand(group, "audit POOL", "Check on every shard that free + in flight + allocated = limit", auditPool)

	var prefix string
	flags.addCommand(group, "audit-all", "Audit every pool, without the rows of its shards", func(ctx context.Context, remote *remote, _ []string) error {
		return auditAllPools(ctx, remote, prefix)
	}).Flags().StringVar(&prefix, "prefix", "", "audit only the pools whose names begin with this")

	addExportCommand(group, flags)
	return group
}

func createPool(ctx context.Context, remote *remote, name, limitArgument string, siteWeights map[string]int64) error {
	limit, err := parseUnits("LIMIT", limitArgument)
	if err != nil {
		return err
	}
	created, err := remote.CreatePool(ctx, client.PoolRequest{Name: name, Limit: limit, SiteWeights: siteWeights})
	if err != nil {
		return err
	}
	document := struct {
		Name    string `json:"name"`
		Limit   int64  `json:"limit"`
		Created bool   `json:"created"`
	}{name, limit, created}
	return remote.printResult(document, (&table{header: "POOL\tLIMIT\tCREATED"}).addRow(name, limit, created))
}

func adjustPool(ctx context.Context, remote *remote, adjustment client.Adjustment) error {
	adjustment.ID = remote.resolveID(ctx, adjustment.ID)
	replayed, err := remote.AdjustPool(ctx, adjustment)
	if err != nil {
		return err
	}
	document := struct {
		client.Adjustment
		Pool     string `json:"pool"`
		Replayed bool   `json:"replayed"`
	}{adjustment, adjustment.Pool, replayed}
	return remote.printResult(document, (&table{header: "ID\tPOOL\tDELTA\tREPLAYED"}).addRow(adjustment.ID, adjustment.Pool, adjustment.Delta, replayed))
}

func makePoolTable(pools ...client.Pool) *table {
	table := &table{header: "POOL\tLIMIT\tALLOCATED\tHELD\tAVAILABLE\tCOMPLETE"}
	for _, pool := range pools {
		table.addRow(pool.Name, pool.Limit, pool.Allocated, pool.Held, pool.Available, pool.Complete)
	}
	return table
}

func requireComplete(complete bool) error {
	if !complete {
		return errIncomplete
	}
	return nil
}

func printPool(ctx context.Context, remote *remote, arguments []string) error {
	pool, err := remote.GetPool(ctx, arguments[0])
	if err != nil {
		return err
	}
	return errors.Join(remote.printResult(pool, makePoolTable(pool)), requireComplete(pool.Complete))
}

func printPoolList(ctx context.Context, remote *remote, _ []string) error {
	list, err := remote.ListPools(ctx)
	if err != nil {
		return err
	}
	return errors.Join(remote.printResult(list, makePoolTable(list.Pools...)), requireComplete(list.Complete))
}
