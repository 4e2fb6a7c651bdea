package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
)

func newTokenCommand() *cobra.Command {
	return newCommandGroup("token", "Issue, list and revoke the bearer tokens of clients",
		newTokenIssueCommand(), newTokenListCommand(), newTokenRevokeCommand())
}

func newTokenIssueCommand() *cobra.Command {
	command := &cobra.Command{Use: "issue NAME", Short: "Add a token and print it; only its hash is stored", Args: cobra.ExactArgs(1)}
	roleName := command.Flags().String("role", credentials.RoleRead.String(), "read, sell or admin")
	var scope credentials.Scope
	command.Flags().Func("pool-prefix", "restrict the token to the pools whose names begin with this `text`", makeNonEmptySetter(&scope.PoolPrefix))
	command.Flags().Func("channel", "restrict the token to the grants of the channel with this `name`", makeNonEmptySetter(&scope.Channel))
	command.Flags().Func("id-prefix", "restrict the token to the ids that begin with this `text`, after any @SITE:", makeNonEmptySetter(&scope.IDPrefix))
	return bindConfigEdit(command, requireSecurity(func(command *cobra.Command, file *config.File, arguments []string) error {
		var role credentials.Role
		if err := role.UnmarshalText([]byte(*roleName)); err != nil {
			return err
		}
		var secret string
		err := editTokens(command, file, func(tokens *credentials.TokenList) (err error) {
			secret, err = tokens.IssueToken(arguments[0], role, scope)
			return err
		})
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), secret)
		return errors.Join(err, syncOutput(command.OutOrStdout()))
	}))
}

// makeNonEmptySetter keeps an unset shell variable from making a token unrestricted.
func makeNonEmptySetter(target *string) func(string) error {
	return func(value string) error {
		if *target = value; value == "" {
			return errors.New("it must not be empty")
		}
		return nil
	}
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke NAME", Short: "Delete a token", Args: cobra.ExactArgs(1)}
	return bindConfigEdit(command, requireSecurity(func(command *cobra.Command, file *config.File, arguments []string) error {
		return editTokens(command, file, func(tokens *credentials.TokenList) error { return tokens.RevokeToken(arguments[0]) })
	}))
}

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "Print the name and role of each token", Args: cobra.NoArgs}
	return bindConfigAction(command, requireSecurity(func(command *cobra.Command, file *config.File, _ []string) error {
		tokens, err := credentials.LoadTokens(file.ResolvePath(file.Security.TokensFile))
		if err != nil {
			return err
		}
		table := &table{header: "NAME\tROLE"}
		for _, token := range tokens.Tokens {
			table.addRow(token.Name, token.Role)
		}
		addNonZeroColumn(table, "POOL_PREFIX", tokens.Tokens, func(token credentials.Token) string { return token.Scope.PoolPrefix })
		addNonZeroColumn(table, "CHANNEL", tokens.Tokens, func(token credentials.Token) string { return token.Scope.Channel })
		addNonZeroColumn(table, "ID_PREFIX", tokens.Tokens, func(token credentials.Token) string { return token.Scope.IDPrefix })
		return printTables(command.OutOrStdout(), table)
	}))
}

func editTokens(command *cobra.Command, file *config.File, edit func(*credentials.TokenList) error) error {
	path := file.ResolvePath(file.Security.TokensFile)
	tokens, err := credentials.LoadTokens(path)
	if err != nil {
		return err
	}
	if err := edit(tokens); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if err := config.WriteTOML(path, tokens); err != nil {
		return err
	}
	// Standard output is kept for the token, so that it can be redirected to a file.
	command.PrintErrf("Updated %s. Copy it to every host; running nodes reload it within 2 s.\n", path)
	return nil
}
