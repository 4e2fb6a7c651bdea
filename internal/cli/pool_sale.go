package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"
)

func addSaleCommand(group *cobra.Command, flags *remoteFlags, isOpen bool, use, short string) {
	var id string
	flags.addCommand(group, use, short, func(ctx context.Context, remote *remote, arguments []string) error {
		pool, id, sendCall := arguments[0], remote.resolveID(ctx, id), remote.ClosePool
		if isOpen {
			sendCall = remote.OpenPool
		}
		replayed, err := sendCall(ctx, pool, id)
		if err != nil {
			return err
		}
		document := struct {
			ID       string `json:"id"`
			Pool     string `json:"pool"`
			Open     bool   `json:"open"`
			Replayed bool   `json:"replayed"`
		}{id, pool, isOpen, replayed}
		return remote.printResult(document, (&table{header: "ID\tPOOL\tOPEN\tREPLAYED"}).addRow(id, pool, isOpen, replayed))
	}).Flags().StringVar(&id, "id", "", "request id (default: a new one)")
}

func formatOpeningTime(opensAt time.Time) string {
	if opensAt.IsZero() {
		return "-"
	}
	return opensAt.Format(time.RFC3339Nano)
}
