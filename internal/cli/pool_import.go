package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cli/poolcsv"
)

// maxListStaleness is the greatest age of a complete list.
const maxListStaleness = time.Second

type poolImport struct {
	flags                      *remoteFlags
	timeZone                   string
	options                    poolcsv.Options
	isDryRun, allowsSimilarity bool
	overridesSchedules         bool
}

func addPoolImportCommand(group *cobra.Command, flags *remoteFlags) {
	importer := &poolImport{flags: flags}
	command := &cobra.Command{
		Use: "import FILE.csv", Short: "Create the pools of a CSV file with the columns name, limit and optionally parent, opens_at, time_zone, site_weights and windows",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			table, err := importer.readFile(arguments[0])
			if err != nil {
				return fmt.Errorf("no pool was created from file=%s:\n%w", arguments[0], err)
			}
			for _, warning := range table.Warnings {
				command.PrintErrln("warning:", warning)
			}
			time.Sleep(maxListStaleness) // The checks must see what the previous command changed, through any node.
			return flags.runAction(command, arguments, func(ctx context.Context, remote *remote, _ []string) error {
				return importer.importRows(ctx, remote, table.Rows)
			})
		},
	}
	command.Flags().BoolVar(&importer.isDryRun, "dry-run", false, "check the file, and print the pools that would be created")
	command.Flags().StringVar(&importer.timeZone, "time-zone", "", "zone of the times that have no offset or time_zone, such as Europe/Berlin")
	command.Flags().StringVar(&importer.options.DateOrder, "date-order", "", "dmy, mdy or ymd, for dates such as 01/03/2027")
	command.Flags().StringVar(&importer.options.DecimalSeparator, "decimal-separator", "", `"." or ",", for limits such as 60,000 and 60.000`)
	command.Flags().StringArrayVar(&importer.options.IgnoredColumns, "ignore-column", nil, "name of a column to skip, since an unknown one is an error; repeatable")
	command.Flags().BoolVar(&importer.allowsSimilarity, "allow-similar-names", false, "accept names that differ only by spaces or Unicode form")
	command.Flags().BoolVar(&importer.overridesSchedules, "override-schedules", false, "apply windows also to pools that were closed, opened or scheduled since")
	group.AddCommand(command)
}

func (importer *poolImport) readFile(path string) (table poolcsv.Table, err error) {
	if importer.timeZone != "" {
		if importer.options.Location, err = poolcsv.LoadLocation("--time-zone", importer.timeZone); err != nil {
			return table, err
		}
	}
	file, err := os.Open(path)
	if err != nil {
		return table, err
	}
	defer file.Close()
	return poolcsv.ReadTable(file, importer.options)
}

func (importer *poolImport) importRows(ctx context.Context, remote *remote, rows []poolcsv.Row) error {
	pools, err := listAllPools(ctx, remote, client.PoolFilter{})
	if err != nil {
		return fmt.Errorf("no pool was created:\n%w", err)
	}
	placements, err := planPlacements(ctx, remote, rows, pools)
	if err != nil {
		return fmt.Errorf("no pool was created:\n%w", err)
	}
	// This comes first, because the checks of many existing pools can outlast ctx.
	if err := checkTokenScope(ctx, remote, rows); err != nil {
		return fmt.Errorf("no pool was created:\n%w", err)
	}
	levels, err := importer.selectNewRows(ctx, remote, rows, pools)
	newRows := slices.Concat(levels...)
	if err != nil {
		return fmt.Errorf("no pool was created:\n%w", err)
	}
	if importer.isDryRun {
		if len(placements) > 0 {
			remote.command.PrintErrf("%d new or existing pools would be placed by their site_weights\n", len(placements))
		}
		if count := len(planSchedules(rows)); count > 0 {
			remote.command.PrintErrf("%d new or existing pools would be scheduled by their windows\n", count)
		}
		return printImportPlan(remote, newRows, len(rows)-len(newRows))
	}
	createdCount := 0
	for _, level := range levels {
		count, err := importer.createPools(remote, level)
		if createdCount += count; err != nil {
			return fmt.Errorf("created at least %d of %d new pools; the command is safe to repeat:\n%w", createdCount, len(newRows), err)
		}
	}
	scheduleErr := importer.scheduleRows(remote, rows, pools)
	_, placementErr := placePools(remote, placements, importer.flags.timeout) // Their id is new.
	if err := errors.Join(scheduleErr, placementErr); err != nil {
		return fmt.Errorf("every pool exists, and the import %w", err)
	}
	document := struct {
		Created  int `json:"created"`
		Existing int `json:"existing"`
	}{createdCount, len(rows) - createdCount}
	return remote.printResult(document, (&table{header: "CREATED\tEXISTING"}).addRow(document.Created, document.Existing))
}

// planPlacements checks the sites of the rows that have weights. The id is new, so that a file can restore earlier weights.
// A pool accepts a limited number of calls, so one that already has its row's weights gets none.
func planPlacements(ctx context.Context, remote *remote, rows []poolcsv.Row, pools []client.Pool) (placements []client.Placement, err error) {
	cluster, err := remote.GetCluster(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the sites: %w", err)
	}
	isSite, id := map[string]bool{}, rand.Text()
	for _, site := range cluster.Sites {
		isSite[site.Name] = true
	}
	var errs []error
	for _, row := range rows {
		for _, site := range slices.Sorted(maps.Keys(row.SiteWeights)) {
			if !isSite[site] {
				errs = append(errs, fmt.Errorf("line %d: site_weights names site=%.80q, which is not in the cluster", row.Line, site))
			}
		}
		weights := selectPositiveWeights(row.SiteWeights)
		if pool, _ := findPool(pools, row.Name); weights != nil && !maps.Equal(weights, pool.SiteWeights) {
			placements = append(placements, client.Placement{ID: id, Pool: row.Name, SiteWeights: weights})
		}
	}
	return placements, poolcsv.JoinErrors(errs)
}

// listAllPools returns the pools in the order of their names. It fails if one may be missing.
func listAllPools(ctx context.Context, remote *remote, filter client.PoolFilter) ([]client.Pool, error) {
	list, err := remote.FindPools(ctx, filter)
	if err = cmp.Or(err, requireComplete(list.Complete)); err != nil {
		return nil, fmt.Errorf("list the existing pools: %w", err)
	}
	return list.Pools, nil
}

func findPool(sortedPools []client.Pool, name string) (pool client.Pool, found bool) {
	index, found := slices.BinarySearchFunc(sortedPools, name, func(pool client.Pool, name string) int { return cmp.Compare(pool.Name, name) })
	if found {
		pool = sortedPools[index]
	}
	return pool, found
}

// selectNewRows checks the rows against the cluster's pools, and changes nothing. It returns parents before their children.
func (importer *poolImport) selectNewRows(ctx context.Context, remote *remote, rows []poolcsv.Row, pools []client.Pool) ([][]poolcsv.Row, error) {
	deletedPools, err := listAllPools(ctx, remote, client.PoolFilter{Deleted: true})
	if err != nil {
		return nil, err
	}
	var existingNames []string
	for _, pool := range pools {
		existingNames = append(existingNames, pool.Name)
	}
	var newRows, differingRows []poolcsv.Row
	var conflicts []error
	for _, row := range rows {
		_, isDeleted := findPool(deletedPools, row.Name)
		switch pool, found := findPool(pools, row.Name); {
		case isDeleted:
			conflicts = append(conflicts, makeRowConflict(row, client.ErrPoolDeleted, "cannot be reused: change the name, or remove the row"))
		case !found:
			newRows = append(newRows, row)
		case pool.Parent != row.Parent:
			conflicts = append(conflicts, makeRowConflict(row, client.ErrPoolExists, fmt.Sprintf("has parent=%q, which cannot change to %q", pool.Parent, row.Parent)))
		case row.OpensAt.IsZero() && !pool.OpensAt.IsZero() && !isOpenItself(pool):
			// A repeated creation compares opens_at only if it has one.
			conflicts = append(conflicts, makeRowConflict(row, client.ErrPoolExists,
				"opens at "+formatOpeningTime(pool.OpensAt)+", but its opens_at is empty: restore the time, or run `escrowd pool open` first"))
		case row.OpensAt.IsZero() && len(pool.Windows) > 0 && !isOpenItself(pool):
			conflicts = append(conflicts, makeRowConflict(row, client.ErrPoolExists,
				fmt.Sprintf("is closed by the schedule %q, but its windows are empty: write them, or run `escrowd pool open` first", poolcsv.FormatWindows(pool.Windows))))
		case row.Windows != nil && isClosedByCall(pool) && !importer.overridesSchedules:
			conflicts = append(conflicts, makeRowConflict(row, client.ErrPoolExists, "has been closed, and its windows would reopen it: "+overrideAdvice))
		case pool.Limit != row.Limit || row.Windows == nil && !pool.OpensAt.Equal(row.OpensAt):
			if row.Windows != nil {
				row.OpensAt = time.Time{} // The windows override any that the pool was created with.
			}
			differingRows = append(differingRows, row)
		}
	}
	// These pools may have been adjusted or opened since. Repeating their creation compares the original values.
	if _, err = importer.createPools(remote, differingRows); !importer.allowsSimilarity {
		err = errors.Join(err, poolcsv.CheckSimilarNames(newRows, existingNames))
	}
	parents := map[string]string{}
	for _, pool := range pools {
		parents[pool.Name] = pool.Parent
	}
	levels, parentErr := poolcsv.GroupByLevel(newRows, parents)
	return levels[:], errors.Join(poolcsv.JoinErrors(conflicts), poolcsv.CheckReservedNames(newRows), parentErr, err)
}

// checkTokenScope reads the first and the last of the names, which the list omits if they are outside the token's
// prefix. Every name between two that have a prefix has it too.
func checkTokenScope(ctx context.Context, remote *remote, rows []poolcsv.Row) error {
	if len(rows) == 0 {
		return nil
	}
	compareNames := func(left, right poolcsv.Row) int { return cmp.Compare(left.Name, right.Name) }
	for _, row := range []poolcsv.Row{slices.MinFunc(rows, compareNames), slices.MaxFunc(rows, compareNames)} {
		if _, err := remote.GetPool(ctx, row.Name); err != nil && !errors.Is(err, client.ErrPoolNotFound) {
			return fmt.Errorf("line %d: %w", row.Line, err)
		}
	}
	return nil
}

// makeRowConflict returns a refusal like that of the row's creation. problem continues a sentence about the name.
func makeRowConflict(row poolcsv.Row, kind *client.Error, problem string) error {
	return fmt.Errorf("line %d: %w", row.Line, &client.Error{Status: http.StatusConflict, Code: kind.Code, Detail: fmt.Sprintf("name=%q %s", row.Name, problem)})
}

// createPools applies --timeout to each row. It continues after a conflict, and stops after any other error.
func (importer *poolImport) createPools(remote *remote, rows []poolcsv.Row) (int, error) {
	var createdCount, finishedCount atomic.Int64
	conflicts, progress := make([]error, len(rows)), rate.Sometimes{Interval: time.Second}
	progress.Do(func() {}) // Starts the first interval.
	err := remote.callForEachPool(len(rows), importer.flags.timeout, func(ctx context.Context, connection *client.Client, index int) error {
		row := rows[index]
		isCreated, err := connection.CreatePool(ctx, client.PoolRequest{Name: row.Name, Limit: row.Limit, Parent: row.Parent, OpensAt: row.OpensAt, SiteWeights: row.SiteWeights})
		switch {
		case errors.Is(err, client.ErrPoolExists), errors.Is(err, client.ErrPoolDeleted):
			conflicts[index] = fmt.Errorf("line %d: %w", row.Line, err)
		case err != nil:
			return fmt.Errorf("line %d: %w", row.Line, err)
		case isCreated:
			createdCount.Add(1)
		}
		finishedCount.Add(1)
		progress.Do(func() { remote.command.PrintErrf("%d of %d pools\n", finishedCount.Load(), len(rows)) })
		return nil
	})
	return int(createdCount.Load()), errors.Join(err, poolcsv.JoinErrors(slices.DeleteFunc(conflicts, func(err error) bool { return err == nil })))
}

func printImportPlan(remote *remote, newRows []poolcsv.Row, existingCount int) error {
	type plannedPool struct {
		Name        string           `json:"name"`
		Limit       int64            `json:"limit"`
		Parent      string           `json:"parent,omitzero"`
		OpensAt     time.Time        `json:"opens_at,omitzero"`
		Windows     []client.Window  `json:"windows,omitempty"`
		SiteWeights map[string]int64 `json:"site_weights,omitempty"`
	}
	document := struct {
		Pools    []plannedPool `json:"to_create"`
		Existing int           `json:"existing"`
	}{Existing: existingCount}
	pools := &table{header: "POOL\tLIMIT\tOPENS_AT"}
	for _, row := range newRows {
		if row.Windows != nil {
			row.OpensAt = time.Time{}
		}
		document.Pools = append(document.Pools, plannedPool{row.Name, row.Limit, row.Parent, row.OpensAt, row.Windows, row.SiteWeights})
		pools.addRow(row.Name, row.Limit, formatOpeningTime(row.OpensAt))
	}
	addNonZeroColumn(pools, "PARENT", newRows, func(row poolcsv.Row) string { return row.Parent })
	addNonZeroColumn(pools, "WINDOWS", newRows, func(row poolcsv.Row) string { return poolcsv.FormatWindows(row.Windows) })
	addNonZeroColumn(pools, "SITE_WEIGHTS", newRows, func(row poolcsv.Row) string { return poolcsv.FormatSiteValues(row.SiteWeights) })
	return remote.printResult(document, pools, (&table{header: "TO_CREATE\tEXISTING"}).addRow(len(newRows), existingCount))
}
