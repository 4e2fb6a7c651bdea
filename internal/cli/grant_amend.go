package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/client"
)

func addAmendCommand(group *cobra.Command, flags *remoteFlags) {
	var request client.AmendRequest
	var additions, removals []string
	command := flags.addCommand(group, "amend ID", "Add and remove units of a held or confirmed grant, all or nothing", func(ctx context.Context, remote *remote, arguments []string) (err error) {
		if request.Add, err = parseChanges("--add", additions); err != nil {
			return err
		}
		if request.Remove, err = parseChanges("--remove", removals); err != nil {
			return err
		}
		request.GrantID, request.ID = arguments[0], remote.resolveScopedID(request.ID)
		return remote.printGrant(remote.Amend(ctx, request))
	})
	command.Flags().StringArrayVar(&additions, "add", nil, "POOL=QUANTITY to add; can repeat")
	command.Flags().StringArrayVar(&removals, "remove", nil, "POOL=QUANTITY to remove; can repeat")
	command.Flags().StringVar(&request.ID, "id", "", "amendment id, scoped to the grant (default: a new one)")
	command.Flags().StringVar((*string)(&request.IfState), "if-state", "", "held or confirmed: fail if the grant has the other state")
	command.MarkFlagsOneRequired("add", "remove")
	addDurabilityFlag(command, &request.Durability)
}

// parseChanges splits at the last "=", since a pool's name may have others.
func parseChanges(flagName string, values []string) (items []client.Item, err error) {
	for _, value := range values {
		index := strings.LastIndexByte(value, '=')
		if index < 0 {
			return nil, fmt.Errorf("%s=%q must be POOL=QUANTITY", flagName, value)
		}
		quantity, err := parseUnits(flagName+" QUANTITY", value[index+1:])
		if err != nil {
			return nil, err
		}
		items = append(items, client.Item{Pool: value[:index], Quantity: quantity})
	}
	return items, nil
}
