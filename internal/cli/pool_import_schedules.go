package cli

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cli/poolcsv"
)

const overrideAdvice = "remove the row, or pass --override-schedules"

func isClosedByCall(pool client.Pool) bool {
	return !isOpenItself(pool) && pool.OpensAt.IsZero() && len(pool.Windows) == 0
}

// planSchedules derives each id from the windows, so that an unchanged row is a replay, which undoes no later call.
func planSchedules(rows []poolcsv.Row) (schedules []client.Schedule) {
	for _, row := range rows {
		if row.Windows == nil {
			continue
		}
		hash := sha256.New()
		for _, window := range row.Windows {
			fmt.Fprintf(hash, "%q %d %d\n", window.Channel, roundUpToMillis(window.OpensAt), roundUpToMillis(window.ClosesAt))
		}
		schedules = append(schedules, client.Schedule{ID: fmt.Sprintf("import-%.16x", hash.Sum(nil)), Pool: row.Name, Windows: row.Windows})
	}
	return schedules
}

// scheduleRows fails unless every row's windows are in force. Its error continues a sentence about the import.
func (importer *poolImport) scheduleRows(remote *remote, rows []poolcsv.Row, previousPools []client.Pool) error {
	supersededPools, err := schedulePools(remote, planSchedules(rows), importer.flags.timeout)
	if err != nil {
		return err
	}
	slices.Sort(supersededPools)
	var overrides []client.Schedule
	var conflicts []error
	replacedCount, overrideID := 0, rand.Text()
	for _, row := range rows {
		switch _, isSuperseded := slices.BinarySearch(supersededPools, row.Name); {
		case isSuperseded && !importer.overridesSchedules:
			conflicts = append(conflicts, makeRowConflict(row, client.ErrPoolExists, "had these windows before, and a later call has superseded them: "+overrideAdvice))
			continue
		case isSuperseded:
			overrides = append(overrides, client.Schedule{ID: overrideID, Pool: row.Name, Windows: row.Windows})
		}
		if pool, found := findPool(previousPools, row.Name); found && row.Windows != nil && !hasWindows(pool, row.Windows) {
			replacedCount++
		}
	}
	if _, err := schedulePools(remote, overrides, importer.flags.timeout); err != nil {
		return err
	}
	if replacedCount > 0 {
		remote.command.PrintErrf("replaced the schedule of %d existing pools\n", replacedCount)
	}
	if len(conflicts) > 0 {
		return fmt.Errorf("kept the schedule of %d pools:\n%w", len(conflicts), poolcsv.JoinErrors(conflicts))
	}
	return nil
}
