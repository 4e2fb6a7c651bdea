package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/config"
)

const (
	followWaitTime = 10 * time.Second
	// shardCheckTimeout bounds the delay that checkShardsRespond adds to --timeout.
	shardCheckTimeout = 3 * time.Second
)

type eventPrinter struct {
	flags       *remoteFlags
	query       client.EventQuery
	cursorFile  string
	isFollowing bool
}

func newEventsCommand() *cobra.Command {
	command, flags := newRemoteGroup("events", "Print a site's events as JSON Lines")
	printer := &eventPrinter{flags: flags, query: client.EventQuery{Limit: api.MaxEventLimit}}
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		if printer.isFollowing && flags.caFile != "" {
			tlsConfig, err := flags.loadTLSConfig()
			if err != nil {
				return err
			}
			flags.connections = client.NewConnectionPool(tlsConfig)
			defer flags.connections.CloseIdleConnections()
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			go flags.watchCAFile(ctx, flags.connections.SetTLS, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
		}
		return flags.runAction(command, nil, printer.printEvents)
	}
	command.Flags().StringVar(&printer.query.Site, "site", "", "the site whose events to print (default: that of --url)")
	command.Flags().StringVar(&printer.query.Cursor, "cursor", "", "start after this next_cursor, and not at the beginning")
	command.Flags().StringVar(&printer.cursorFile, "cursor-file", "", "start after the cursor in this file, if it exists, and update it after each printed page")
	command.Flags().BoolVar(&printer.isFollowing, "follow", false, "keep printing new events until interrupted")
	command.MarkFlagsMutuallyExclusive("cursor", "cursor-file")
	return command
}

// printEvents applies --timeout to each page. With --follow it retries until it is interrupted.
func (printer *eventPrinter) printEvents(_ context.Context, remote *remote, _ []string) error {
	if err := errors.Join(printer.loadCursor(), terminateTornLine(remote.command.OutOrStdout())); err != nil {
		return err
	}
	if printer.isFollowing {
		printer.query.WaitTime = followWaitTime
	}
	for progressAt := time.Now(); ; {
		ctx, cancel := context.WithTimeout(remote.command.Context(), printer.query.WaitTime+printer.flags.timeout)
		page, err := remote.ReadEvents(ctx, printer.query)
		cancel()
		if err == nil {
			err = printer.printPage(remote.command, &page)
		}
		if page.Complete || len(page.Events) == printer.query.Limit { // The other shards' events are no progress of a stopped one.
			progressAt = time.Now()
		} else if err == nil && time.Since(progressAt) >= printer.flags.timeout {
			err, progressAt = printer.checkShardsRespond(remote, &page), time.Now()
		}
		switch printer.query.Cursor = page.NextCursor; {
		case printer.isFollowing && remote.command.Context().Err() != nil:
			return nil //nolint:nilerr // An interrupt is how --follow ends.
		case printer.isFollowing && GetExitCode(err) == exitUnavailable:
			remote.command.PrintErrf("retrying: %v\n", err)
		case err != nil || !printer.isFollowing && page.Complete && len(page.Events) < printer.query.Limit:
			return err
		case !printer.isFollowing && !page.Complete:
			printer.query.WaitTime = time.Second // Paces the retries.
		}
	}
}

// checkShardsRespond returns errIncomplete unless the incomplete page has advanced the cursor, and every shard of the site
// responds. Such a page has ended while it skipped refusals, or events outside the token's scope.
func (printer *eventPrinter) checkShardsRespond(remote *remote, page *client.EventPage) error {
	if page.NextCursor == printer.query.Cursor {
		return errIncomplete
	}
	ctx, cancel := context.WithTimeout(remote.command.Context(), shardCheckTimeout)
	defer cancel()
	if endPage, err := remote.ReadEvents(ctx, client.EventQuery{Site: printer.query.Site, Cursor: api.CursorNow, Limit: 1}); err != nil || !endPage.Complete {
		return errIncomplete
	}
	return nil
}

func (printer *eventPrinter) loadCursor() error {
	if printer.cursorFile == "" {
		return nil
	}
	content, err := os.ReadFile(printer.cursorFile)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("--cursor-file: %w", err)
	}
	printer.query.Cursor = strings.TrimSpace(string(content))
	return nil
}

func (printer *eventPrinter) printPage(command *cobra.Command, page *client.EventPage) error {
	output := bufio.NewWriter(command.OutOrStdout())
	for index := range page.Events {
		if err := printJSONLine(output, &page.Events[index]); err != nil {
			return err
		}
	}
	if err := output.Flush(); err != nil || printer.cursorFile == "" || page.NextCursor == printer.query.Cursor {
		return err
	}
	if err := syncOutput(command.OutOrStdout()); err != nil {
		return err
	}
	if err := config.ReplaceFile(printer.cursorFile, []byte(page.NextCursor+"\n"), 0o600); err != nil {
		return fmt.Errorf("--cursor-file: %w", err)
	}
	return nil
}
