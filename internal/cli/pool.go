package cli

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cli/poolcsv"
)

func newPoolCommand() *cobra.Command {
	group, flags := newRemoteGroup("pool", "Create, import, open, close, place, read, adjust, audit, export and delete pools")

	var creation client.PoolRequest
	var weightTexts []string
	create := flags.addCommand(group, "create NAME LIMIT", "Create a pool", func(ctx context.Context, remote *remote, arguments []string) (err error) {
		creation.Name = arguments[0]
		if creation.Limit, err = parseUnits("LIMIT", arguments[1]); err != nil {
			return err
		}
		if creation.SiteWeights, err = poolcsv.ParseSiteWeights("--site-weights", strings.Join(weightTexts, ",")); err != nil {
			return err
		}
		return createPool(ctx, remote, creation)
	})
	create.Flags().StringVar(&creation.Parent, "parent", "", "an existing pool in which every unit of this one also counts")
	create.Flags().StringSliceVar(&weightTexts, "site-weights", nil, "each site's part of the first distribution, such as fra=3,nyc=1")
	create.Flags().TimeVar(&creation.OpensAt, "opens-at", time.Time{}, []string{time.RFC3339}, "keep the pool closed until this time, such as 2027-03-01T10:00:00+01:00")

	addPoolImportCommand(group, flags)
	addPoolPlaceCommand(group, flags)
	addPoolScheduleCommand(group, flags)
	addSaleCommand(group, flags, true, "open POOL", "Open a pool in every site, whatever its --opens-at")
	addSaleCommand(group, flags, false, "close POOL", "Stop granting new ids of a pool in every site")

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
	addPoolListCommand(group, flags)
	flags.addCommand(group, "audit POOL", "Check on every shard that free + in flight + allocated + quarantined = limit", auditPool)

	var prefix string
	flags.addCommand(group, "audit-all", "Audit every pool, without the rows of its shards", func(ctx context.Context, remote *remote, _ []string) error {
		return auditAllPools(ctx, remote, prefix)
	}).Flags().StringVar(&prefix, "prefix", "", "audit only the pools whose names begin with this")

	addExportCommand(group, flags)
	return group
}

func createPool(ctx context.Context, remote *remote, request client.PoolRequest) error {
	created, err := remote.CreatePool(ctx, request)
	if err != nil {
		return err
	}
	document := struct {
		Name    string `json:"name"`
		Limit   int64  `json:"limit"`
		Created bool   `json:"created"`
	}{request.Name, request.Limit, created}
	return remote.printResult(document, (&table{header: "POOL\tLIMIT\tCREATED"}).addRow(request.Name, request.Limit, created))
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
	table := &table{header: "POOL\tLIMIT\tALLOCATED\tHELD\tAVAILABLE\tCOMPLETE\tOPEN\tOPENS_AT"}
	for _, pool := range pools {
		table.addRow(pool.Name, pool.Limit, pool.Allocated, pool.Held, pool.Available, pool.Complete, pool.Open, formatOpeningTime(pool.OpensAt))
	}
	addNonZeroColumn(table, "PARENT", pools, func(pool client.Pool) string { return pool.Parent })
	addNonZeroColumn(table, "UNVERIFIED_EXCESS", pools, func(pool client.Pool) int64 { return pool.UnverifiedExcess })
	addNonZeroColumn(table, "QUARANTINED", pools, func(pool client.Pool) int64 { return pool.Quarantined })
	addNonZeroColumn(table, "AVAILABLE_BY_SITE", pools, func(pool client.Pool) string { return poolcsv.FormatSiteValues(pool.AvailableBySite) })
	addNonZeroColumn(table, "SITE_WEIGHTS", pools, func(pool client.Pool) string { return poolcsv.FormatSiteValues(pool.SiteWeights) })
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

func addPoolListCommand(group *cobra.Command, flags *remoteFlags) {
	var filter client.PoolFilter
	command := flags.addCommand(group, "list", "Print the status of every pool", func(ctx context.Context, remote *remote, _ []string) error {
		list, err := remote.FindPools(ctx, filter)
		if err != nil {
			return err
		}
		return errors.Join(remote.printResult(list, makePoolTable(list.Pools...)), requireComplete(list.Complete))
	})
	command.Flags().StringVar(&filter.Prefix, "prefix", "", "print only the pools whose names begin with this")
	command.Flags().StringArrayVar(&filter.Names, "name", nil, "print only this pool; can repeat")
}
