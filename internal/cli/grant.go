package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/client"
)

func newGrantCommand() *cobra.Command {
	group, flags := newRemoteGroup("grant", "Create, read, confirm, extend, amend, release and cancel grants")

	var request client.GrantRequest
	var fallbackPools []string
	create := flags.addCommand(group, "create POOL QUANTITY [POOL QUANTITY]...", "Grant units of all the pools or of none, or hold them for --ttl", func(ctx context.Context, remote *remote, arguments []string) (err error) {
		if request.Items, err = parseItems(arguments); err != nil {
			return err
		}
		if len(request.Items) == 1 {
			request.Pool, request.Quantity, request.Items = request.Items[0].Pool, request.Items[0].Quantity, nil
		}
		if len(fallbackPools) > 0 && request.Items == nil {
			request.Pool, request.AnyOf = "", append([]string{request.Pool}, fallbackPools...)
		} else if len(fallbackPools) > 0 {
			return errors.New("--or takes a grant of one POOL and QUANTITY")
		}
		if remote.command.Flags().Changed("min-quantity") && request.MinQuantity <= 0 {
			return fmt.Errorf("--min-quantity=%d must be positive", request.MinQuantity)
		}
		if remote.command.Flags().Changed("ttl") && request.TTL <= 0 {
			return fmt.Errorf("--ttl=%s must be positive; omit it for a permanent grant", request.TTL)
		}
		request.ID = remote.resolveID(ctx, request.ID)
		grant, err := remote.Grant(ctx, request)
		if grant.Replayed {
			remote.command.PrintErrln("replayed: this is the first response for the id, and `escrowd grant get` prints its current state")
		}
		return remote.printGrant(grant, err)
	})
	create.Args = cobra.MinimumNArgs(2)
	create.Flags().StringVar(&request.ID, "id", "", "request id, such as @fra:order-123 (default: a new one)")
	create.Flags().DurationVar(&request.TTL, "ttl", 0, "hold the units for this long, unless they are confirmed")
	create.Flags().StringVar(&request.Reference, "reference", "", "your own text, such as an order number, for reads, exports and events")
	create.Flags().StringVar(&request.Channel, "channel", "", "the sales channel, which a pool's schedule may admit earlier")
	create.Flags().StringArrayVar(&fallbackPools, "or", nil, "a pool to take the units from if the earlier ones have too few; can repeat")
	create.Flags().Int64Var(&request.MinQuantity, "min-quantity", 0, "accept as few units as this")
	addAmendCommand(group, flags)

	var release client.ReleaseRequest
	releaseCommand := flags.addCommand(group, "release ID", "Return some or all of a grant's units", func(ctx context.Context, remote *remote, arguments []string) error {
		release.GrantID = arguments[0]
		return releaseUnits(ctx, remote, release)
	})
	releaseCommand.Flags().Int64Var(&release.Quantity, "quantity", 0, "units to return (default: all that remain)")
	releaseCommand.Flags().StringVar(&release.Pool, "pool", "", "the item of a cart to return units of (default: all items)")
	releaseCommand.Flags().StringVar(&release.ID, "id", "", "release id, scoped to the grant (default: a new one with --quantity)")

	var extension client.ExtendRequest
	extend := flags.addCommand(group, "extend ID", "Make a hold last at least --ttl from now", func(ctx context.Context, remote *remote, arguments []string) error {
		if extension.TTL <= 0 {
			return fmt.Errorf("--ttl=%s must be positive", extension.TTL)
		}
		extension.GrantID, extension.ID = arguments[0], remote.resolveScopedID(extension.ID)
		return remote.printGrant(remote.Extend(ctx, extension))
	})
	extend.Flags().DurationVar(&extension.TTL, "ttl", 0, "how long from now the hold lasts at least (required)")
	extend.Flags().StringVar(&extension.ID, "id", "", "extension id, scoped to the grant (default: a new one)")

	var ifState string
	cancel := flags.addCommand(group, "cancel ID", "Ensure that an id holds nothing, now and later", func(ctx context.Context, remote *remote, arguments []string) error {
		switch {
		case !remote.command.Flags().Changed("if-state"):
			return remote.printGrant(remote.Cancel(ctx, arguments[0]))
		case client.State(ifState) == client.StateHeld:
			return remote.printGrant(remote.CancelIfHeld(ctx, arguments[0]))
		default:
			return fmt.Errorf("--if-state=%q must be held", ifState)
		}
	})
	cancel.Flags().StringVar(&ifState, "if-state", "", "if it is held, a confirmed grant keeps its units and the command fails")

	flags.addCommand(group, "get ID", "Print an id's outcome and state", func(ctx context.Context, remote *remote, arguments []string) error {
		return remote.printGrant(remote.GetGrant(ctx, arguments[0]))
	})
	var durability client.Durability
	confirm := flags.addCommand(group, "confirm ID", "Make a hold permanent", func(ctx context.Context, remote *remote, arguments []string) error {
		return remote.printGrant(remote.ConfirmWithDurability(ctx, arguments[0], durability))
	})
	addDurabilityFlag(create, &request.Durability)
	addDurabilityFlag(confirm, &durability)
	addDurabilityFlag(releaseCommand, &release.Durability)
	return group
}

func addDurabilityFlag(command *cobra.Command, target *client.Durability) {
	command.Flags().StringVar((*string)(target), "durability", string(client.DurabilityLocal), "local, or remote to wait until another site has saved the result")
}

func parseItems(arguments []string) (items []client.Item, err error) {
	if len(arguments)%2 != 0 {
		return nil, fmt.Errorf("POOL=%q has no QUANTITY", arguments[len(arguments)-1])
	}
	for pair := range slices.Chunk(arguments, 2) {
		quantity, err := parseUnits("QUANTITY", pair[1])
		if err != nil {
			return nil, err
		}
		items = append(items, client.Item{Pool: pair[0], Quantity: quantity})
	}
	return items, nil
}

func releaseUnits(ctx context.Context, remote *remote, request client.ReleaseRequest) error {
	if request.All = !remote.command.Flags().Changed("quantity"); !request.All {
		if request.Quantity <= 0 {
			return fmt.Errorf("--quantity=%d must be positive; omit it to release all that remains", request.Quantity)
		}
		request.ID = remote.resolveScopedID(request.ID)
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
	if grant.CurrentState != "" && grant.CurrentState != grant.State {
		remote.command.PrintErrf("this repeats an earlier result: the grant now has state=%s\n", grant.CurrentState)
	}
	return remote.printResult(grant, makeGrantTable(grant))
}

func makeGrantTable(grants ...client.Grant) *table {
	table := &table{header: "ID\tPOOL\tQUANTITY\tOUTCOME\tSTATE\tREMAINING\tEXPIRES"}
	var references []string
	for _, grant := range grants {
		expiry := "-"
		if !grant.ExpiresAt.IsZero() {
			expiry = grant.ExpiresAt.Format(time.RFC3339)
		}
		items := grant.Items
		if grant.Pool != "" || len(items) == 0 {
			items = []client.Item{{Pool: cmp.Or(grant.Pool, "-"), Quantity: grant.Quantity, Remaining: grant.Remaining}}
		}
		for _, item := range items {
			table.addRow(grant.ID, item.Pool, item.Quantity, grant.Outcome, grant.State, item.Remaining, expiry)
			references = append(references, grant.Reference)
		}
	}
	addNonZeroColumn(table, "REFERENCE", references, func(reference string) string { return reference })
	return table
}
