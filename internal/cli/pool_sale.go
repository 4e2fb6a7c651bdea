package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/client"
)

// maxStatusAge is the time for which a node caches a pool's status.
const maxStatusAge = time.Second

func addSaleCommand(group *cobra.Command, flags *remoteFlags, isOpen bool, use, short string) {
	var id string
	flags.addCommand(group, use, short, func(ctx context.Context, remote *remote, arguments []string) error {
		pool, id, sendCall := arguments[0], remote.resolveScopedID(id), remote.ClosePool
		if isOpen {
			sendCall = remote.OpenPool
		}
		replayed, err := sendCall(ctx, pool, id)
		if err != nil {
			return err
		}
		status := client.Pool{Open: isOpen}
		if replayed { // A later call may have superseded this one.
			time.Sleep(maxStatusAge)
			if status, err = remote.GetPool(ctx, pool); err != nil {
				return fmt.Errorf("--id=%s repeats an earlier call, and the current state of pool=%s is unknown: %w", id, pool, err)
			}
		}
		if isOpenItself(status) != isOpen || len(status.Windows) > 0 {
			remote.command.PrintErrf("--id=%s repeats an earlier call, which a later one has superseded; use a new id to %s the pool\n", id, remote.command.Name())
		}
		document := struct {
			ID       string `json:"id"`
			Pool     string `json:"pool"`
			Open     bool   `json:"open"`
			Replayed bool   `json:"replayed"`
		}{id, pool, isOpenItself(status), replayed}
		return remote.printResult(document, (&table{header: "ID\tPOOL\tOPEN\tREPLAYED"}).addRow(id, pool, isOpenItself(status), replayed))
	}).Flags().StringVar(&id, "id", "", "request id (default: a new one)")
}

// isOpenItself ignores the pool's ancestors.
func isOpenItself(pool client.Pool) bool { return pool.Open || pool.ClosedAncestor != "" }

func formatOpeningTime(opensAt time.Time) string {
	if opensAt.IsZero() {
		return "-"
	}
	return opensAt.Format(time.RFC3339Nano)
}
