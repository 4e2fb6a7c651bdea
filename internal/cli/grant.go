package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/client"
)

func newGrantCommand() *cobra.Command {
	group, flags := newRemoteGroup("grant", "Create, read, confirm, release and cancel grants")

	var request client.GrantRequest
	create := flags.addCommand(group, "create POOL QUANTITY", "Grant units, or hold them for --ttl", func(ctx context.Context, remote *remote, arguments []string) (err error) {
		if request.Quantity, err = parseUnits("QUANTITY", arguments[1]); err != nil {
			return err
		}
		if remote.command.Flags().Changed("ttl") && request.TTL <= 0 {
			return fmt.Errorf("--ttl=%s must be positive; omit it for a permanent grant", request.TTL)
		}
		request.Pool, request.ID = arguments[0], remote.resolveID(ctx, request.ID)
		grant, err := remote.Grant(ctx, request)
		if grant.Replayed {
			remote.command.PrintErrln("replayed: this is the first response for the id, and `escrowd grant get` prints its current state")
		}
		return remote.printGrant(grant, err)
	})
	create.Flags().StringVar(&request.ID, "id", "", "request id, such as @fra:order-123 (default: a new one)")
	create.Flags().DurationVar(&request.TTL, "ttl", 0, "hold the units for this long, unless they are confirmed")

	var release client.ReleaseRequest
	releaseCommand := flags.addCommand(group, "release ID", "Return some or all of a grant's units", func(ctx context.Context, remote *remote, arguments []string) error {
		release.GrantID = arguments[0]
		return releaseUnits(ctx, remote, release)
	})
	releaseCommand.Flags().Int64Var(&release.Quantity, "quantity", 0, "units to return (default: all that remain)")
	releaseCommand.Flags().StringVar(&release.ID, "id", "", "release id, scoped to the grant (default: a new one with --quantity)")

	addIDCommand := func(use, short string, call func(*client.Client, context.Context, string) (client.Grant, error)) {
		flags.addCommand(group, use, short, func(ctx context.Context, remote *remote, arguments []string) error {
			return remote.printGrant(call(remote.Client, ctx, arguments[0]))
		})
	}
	addIDCommand("get ID", "Print an id's outcome and state", (*client.Client).GetGrant)
	addIDCommand("confirm ID", "Make a hold permanent", (*client.Client).Confirm)
	addIDCommand("cancel ID", "Ensure that an id holds nothing, now and later", (*client.Client).Cancel)
	return group
}

func releaseUnits(ctx context.Context, remote *remote, request client.ReleaseRequest) error {
	if request.All = !remote.command.Flags().Changed("quantity"); !request.All {
		if request.Quantity <= 0 {
			return fmt.Errorf("--quantity=%d must be positive; omit it to release all that remains", request.Quantity)
		}
		request.ID = remote.resolveID(ctx, request.ID)
	}
	release, err := remote.Release(ctx, request)
	if err != nil {
		return err
	}
	return remote.printResult(release, (&table{header: "RELEASED\tREMAINING\tREPLAYED"}).addRow(release.Released, release.Remaining, release.Replayed))
}

// printGrant prints the result of a client call.
func (remote *remote) printGrant(grant client.Grant, err error) error {
	if err != nil {
		return err
	}
	return remote.printResult(grant, makeGrantTable(grant))
}

func makeGrantTable(grants ...client.Grant) *table {
	table := &table{header: "ID\tPOOL\tQUANTITY\tOUTCOME\tSTATE\tREMAINING\tEXPIRES"}
	for _, grant := range grants {
		expiry := "-"
		if !grant.ExpiresAt.IsZero() {
			expiry = grant.ExpiresAt.Format(time.RFC3339)
		}
		table.addRow(grant.ID, cmp.Or(grant.Pool, "-"), grant.Quantity, grant.Outcome, grant.State, grant.Remaining, expiry)
	}
	return table
}
