package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/server/httpapi"
)

func addSettleCommand(group *cobra.Command, flags *remoteFlags) {
	command := &cobra.Command{Use: "settle (--calls FILE | --assume-sold) [--dry-run]", Short: "End the quarantine after a recovery", Args: cobra.NoArgs}
	command.Long = `End the quarantine after "escrowd cluster recover". The calls in FILE are added to the recovered shards, and the units
that no grant then holds go on sale again. With --assume-sold they are granted to ids of yours instead. Both can be combined.

RISK: a settlement can oversell unless two statements are true, which no node can verify:
  1. No retired machine acknowledges anything more.
  2. FILE has every grant, confirm, extension, amendment and decrease that was acknowledged after KNOWN UNTIL,
     or after the snapshot if disks were rolled back.

Nothing changes if a line is malformed or contradicts the records, if a pool has a negative surplus, or while a node runs
without the recovery. It is safe to interrupt, and to repeat with the same file. See docs/runbook.md#recover-and-settle.`
	var callsPath string
	var options disaster.SettleOptions
	command.Flags().StringVar(&callsPath, "calls", "", "JSON Lines `file` with the shop's writes")
	command.Flags().BoolVar(&options.AssumesSold, "assume-sold", false, "confirm the unexpired holds, and keep every uncertain unit off sale")
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "print the result, and change nothing")
	group.AddCommand(bindConfigAction(command, func(command *cobra.Command, file *config.File, _ []string) error {
		coordinator, err := flags.newCoordinator(command.Context(), file)
		switch {
		case err != nil:
		case command.Flags().Changed("calls"):
			err = readRecordedCalls(callsPath, file, &options)
		case !options.AssumesSold && !options.IsDryRun:
			err = errors.New("pass --calls or --assume-sold")
		}
		if err != nil {
			return err
		}
		result, err := coordinator.Settle(options)
		if err != nil && !errors.Is(err, disaster.ErrDeficit) {
			return err
		}
		return errors.Join(printSettlement(&remote{command: command, isJSON: flags.isJSON}, &result, options.IsDryRun || err != nil), err)
	}))
}

func readRecordedCalls(path string, file *config.File, options *disaster.SettleOptions) error {
	content, err := config.ReadText(path)
	if err != nil {
		return fmt.Errorf("--calls: %w", err)
	}
	if len(bytes.TrimSpace(content)) == 0 {
		return fmt.Errorf("--calls=%q is empty, as after a failed export; if the shop has sent no write in that time, list any earlier one", path)
	}
	tokens := &credentials.TokenList{}
	if file.Security != nil {
		if tokens, err = credentials.LoadPossibleSenders(file.ResolvePath(file.Security.TokensFile)); err != nil {
			return fmt.Errorf("the channels of the tokens are needed: %w", err)
		}
	}
	for index, line := range bytes.Split(content, []byte("\n")) {
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		call, err := httpapi.ParseRecordedCall(line, file.Cluster)
		if err != nil {
			return fmt.Errorf("%s:%d: %w", path, index+1, err)
		}
		if call.RefusedRequest != nil {
			options.RefusedRequests = append(options.RefusedRequests, *call.RefusedRequest)
		}
		if call.HasEffect {
			options.Calls = append(options.Calls, disaster.RecordedCall{
				ImportedCall: call.ImportedCall, LineNumber: index + 1, PossibleChannels: listPossibleChannels(tokens, &call), RefusedRequest: call.RefusedRequest,
			})
		}
	}
	options.SharedScopes = listSharedScopes(tokens)
	return nil
}

func listSharedScopes(tokens *credentials.TokenList) (scopes []protocol.GrantScope) {
	for _, token := range tokens.Tokens {
		scope := protocol.GrantScope{PoolPrefix: token.Scope.PoolPrefix, Channel: token.Scope.Channel}
		if token.Role >= credentials.RoleSell && token.Scope.IDPrefix == "" && scope != (protocol.GrantScope{}) && !slices.Contains(scopes, scope) {
			scopes = append(scopes, scope)
		}
	}
	return scopes
}

// listPossibleChannels returns those of the tokens that may have sent the line's grant.
func listPossibleChannels(tokens *credentials.TokenList, line *httpapi.RecordedLine) (channels []string) {
	for _, token := range tokens.Tokens {
		scope := token.Scope
		if line.OmitsChannel && token.Role >= credentials.RoleSell && scope.Channel != "" && scope.HasID(line.Request.ID) && !slices.Contains(channels, scope.Channel) &&
			!slices.ContainsFunc(line.Request.ListItems(), func(item protocol.Item) bool { return !scope.HasPool(item.Pool) }) {
			channels = append(channels, scope.Channel)
		}
	}
	return channels
}

func printSettlement(remote *remote, result *disaster.SettleResult, isUnchanged bool) error {
	pools := &table{header: "POOL\tALLOCATED\tQUARANTINED\tSURPLUS\tGRANTED TO"}
	for _, pool := range result.Pools {
		pools.addRow(pool.Pool, pool.Allocated, pool.Quarantined, pool.Surplus, cmp.Or(pool.GrantID, "-"))
	}
	err := remote.printResult(result, pools, makeRecoveryTable(result.Shards))
	switch {
	case len(result.Shards) == 0:
		remote.command.PrintErrln("No shard waits for a settlement.")
	case isUnchanged:
		remote.command.PrintErrf("The shards lack %d of the calls. Nothing was settled.\n", result.ImportedCallCount)
	default:
		remote.command.PrintErrf("Imported %d calls, and settled every pool.\n", result.ImportedCallCount)
	}
	return err
}
