package cli

import (
	"context"
	"regexp"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/client"
)

// literalNamePattern matches the names that every shell reads as one literal word, and the command as no flag. A shell may insert
// any prefix of a name without quotes, and each of cobra's scripts evaluates the command line at the next completion.
var literalNamePattern = regexp.MustCompile(`^[\pL\pN_./][\pL\pN\pM_./:@+-]*$`)

func (flags *remoteFlags) completePoolName(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
	if len(arguments) > 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	ctx, cancel := context.WithTimeout(command.Context(), connectTimeout)
	defer cancel()
	connection, err := flags.connectClient(ctx)
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	defer connection.Close()
	list, _ := connection.FindPools(ctx, client.PoolFilter{Prefix: prefix}) // A failure offers no names.
	var names []string
	for _, pool := range list.Pools {
		if literalNamePattern.MatchString(pool.Name) {
			names = append(names, pool.Name)
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}
