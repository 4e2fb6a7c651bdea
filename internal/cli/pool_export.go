package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/base/linestream"
)

func addExportCommand(group *cobra.Command, flags *remoteFlags) {
	var filter client.GrantFilter
	command := flags.addCommand(group, "export POOL", "Print every granted id of a pool; --json prints JSON Lines", func(_ context.Context, remote *remote, arguments []string) error {
		filter.Pool = arguments[0]
		// An export that makes progress may take any time, so it does not use the context that ends after --timeout.
		return printExport(remote, limitExportSilence(remote.command.Context(), flags.timeout, func(ctx context.Context) iter.Seq2[client.Grant, error] {
			return remote.FindGrants(ctx, filter)
		}))
	})
	command.Flags().BoolVar(&filter.AllowPartial, "partial", false,
		"print the grants of the shards that answer, then name the others and exit with 4; exit with 1 if any other grant may be missing")
	command.Flags().StringVar((*string)(&filter.State), "state", "", "print only the grants that are held, confirmed, released or expired")
	runExport := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		err := runExport(command, arguments)
		if filter.AllowPartial && GetExitCode(err) == exitUnavailable && !hasMissingShardNames(err) {
			// Exit code 4 is the expected result of --partial, so the cause is not wrapped.
			return errors.New("grants of reachable shards are missing too, so repeat the export: " + err.Error())
		}
		return err
	}
}

// hasMissingShardNames recognizes the last line of an export that has read every shard that it does not name.
func hasMissingShardNames(err error) bool {
	problem, isProblem := errors.AsType[*client.Error](err)
	return isProblem && strings.HasPrefix(problem.Detail, "the export is incomplete: shards=")
}

// limitExportSilence ends an export that has had neither a grant nor a heartbeat for timeout. The time that its consumer takes does not count.
func limitExportSilence(ctx context.Context, timeout time.Duration, startExport func(context.Context) iter.Seq2[client.Grant, error]) iter.Seq2[client.Grant, error] {
	return func(yield func(client.Grant, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		timer := time.AfterFunc(timeout, cancel)
		defer timer.Stop()
		hasExpired := false
		stopTimer := func() { hasExpired = !timer.Stop() || hasExpired }
		for grant, err := range startExport(linestream.WithHeartbeatObserver(ctx, func() { stopTimer(); timer.Reset(timeout) })) {
			if stopTimer(); hasExpired && err != nil {
				err = fmt.Errorf("%w: no grant arrived for --timeout=%s: %w", client.ErrUnavailable, timeout, err)
			}
			if !yield(grant, err) {
				return
			}
			timer.Reset(timeout)
		}
	}
}

// printExport prints the grants that precede an error too.
func printExport(remote *remote, export iter.Seq2[client.Grant, error]) error {
	output := bufio.NewWriter(remote.command.OutOrStdout())
	var grants []client.Grant // A table needs every row to align its columns.
	var exportErr error
	for grant, err := range export {
		if err != nil {
			exportErr = err
		} else if !remote.isJSON {
			grants = append(grants, grant)
		} else if err := printJSONLine(output, grant); err != nil {
			return err
		}
	}
	printErr := output.Flush()
	if !remote.isJSON && (exportErr == nil || len(grants) > 0) {
		printErr = remote.printResult(nil, makeGrantTable(grants...))
	}
	return cmp.Or(printErr, exportErr) // Output that was not written must not get the exit code of a partial export.
}
