package cli

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cli/poolcsv"
)

type poolScheduler struct {
	flags       *remoteFlags
	id, prefix  string
	windowTexts []string
	windows     []client.Window
}

func addPoolScheduleCommand(group *cobra.Command, flags *remoteFlags) {
	scheduler := &poolScheduler{flags: flags}
	command := flags.addCommand(group, "schedule [POOL]", "Set when a pool, or all with --prefix, is on sale", scheduler.scheduleSelectedPools)
	command.Args, command.ValidArgsFunction, command.PreRunE = cobra.MaximumNArgs(1), flags.completePoolName, scheduler.parseArguments
	command.Flags().StringArrayVar(&scheduler.windowTexts, "window", nil, "[CHANNEL=][OPENS_AT]..[CLOSES_AT], such as fans=2027-03-01T10:00:00Z..; repeat it for each window")
	command.Flags().StringVar(&scheduler.prefix, "prefix", "", "schedule every pool whose name begins with this")
	command.Flags().StringVar(&scheduler.id, "id", "", "request id (default: a new one)")
}

func (scheduler *poolScheduler) parseArguments(_ *cobra.Command, arguments []string) (err error) {
	if (len(arguments) == 0) == (scheduler.prefix == "") {
		return errors.New("expected either POOL or a non-empty --prefix")
	}
	scheduler.windows, err = poolcsv.ParseWindows("--window", scheduler.windowTexts, func(text string) (time.Time, error) {
		parsed, err := time.Parse(time.RFC3339, text)
		if err != nil {
			return parsed, errors.New("must be an RFC 3339 time, such as 2027-03-01T10:00:00+01:00")
		}
		return parsed, nil
	})
	return err
}

// scheduleSelectedPools also schedules the pools of an incomplete list, and then fails.
func (scheduler *poolScheduler) scheduleSelectedPools(ctx context.Context, remote *remote, names []string) error {
	names, listErr := selectPools(ctx, remote, names, scheduler.prefix)
	if len(names) == 0 {
		return listErr
	}
	id, schedules := remote.resolveScopedID(scheduler.id), make([]client.Schedule, len(names))
	for index, name := range names {
		schedules[index] = client.Schedule{ID: id, Pool: name, Windows: scheduler.windows}
	}
	supersededPools, err := schedulePools(remote, schedules, scheduler.flags.timeout)
	if err != nil {
		return errors.Join(err, listErr)
	}
	printSupersededPools(remote, id, supersededPools)
	document := struct {
		client.Schedule
		ScheduledCount int `json:"scheduled"`
	}{schedules[0], len(names) - len(supersededPools)}
	return errors.Join(remote.printResult(document, (&table{header: "ID\tSCHEDULED"}).addRow(id, document.ScheduledCount)), listErr)
}

func schedulePools(remote *remote, schedules []client.Schedule, timeout time.Duration) (supersededPools []string, err error) {
	changes := make([]poolChange, len(schedules))
	for index, schedule := range schedules {
		changes[index] = poolChange{
			pool: schedule.Pool,
			sendCall: func(ctx context.Context, connection *client.Client) (bool, error) {
				return connection.SchedulePool(ctx, schedule)
			},
			isInForce: func(status client.Pool) bool { return hasWindows(status, schedule.Windows) },
		}
	}
	return applyPoolChanges(remote, "scheduled", changes, timeout)
}

func hasWindows(pool client.Pool, windows []client.Window) bool {
	return slices.EqualFunc(pool.Windows, windows, func(stored, window client.Window) bool {
		return stored.Channel == window.Channel && roundUpToMillis(stored.OpensAt) == roundUpToMillis(window.OpensAt) &&
			roundUpToMillis(stored.ClosesAt) == roundUpToMillis(window.ClosesAt)
	})
}

// roundUpToMillis returns the Unix time that a node stores for instant.
func roundUpToMillis(instant time.Time) int64 { return instant.Add(time.Millisecond - 1).UnixMilli() }
