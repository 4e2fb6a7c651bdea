package cli

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/internal/base/durable"
	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// pendingRecoveryName is the file beside the configuration that identifies a recovery whose shards are still to be created.
const pendingRecoveryName = "recovering"

func addRecoverCommand(group *cobra.Command, flags *remoteFlags) {
	command := &cobra.Command{Use: "recover (SHARD... | --site SITE)", Short: "Replace shards that have lost commits by new incarnations", ValidArgsFunction: cobra.NoFileCompletions}
	command.Long = `Replace shards that have lost commits, or cannot start, by new incarnations. Shards that serve are left alone.

The command adds the recovery to --config, and waits up to --timeout until every running node has loaded that file. Each new
incarnation then inherits the longest record log of a surviving replica, an off-site copy or --from.
All units that the retired shards owned are quarantined, and their ids
get "503 recovering", until "escrowd cluster settle". New ids that name the incarnation sell at once.

It cannot be undone, but is safe to interrupt and to repeat. See docs/runbook.md#recover-and-settle.`
	var siteNames []string
	var options disaster.RecoverOptions
	command.Flags().StringSliceVar(&siteNames, "site", nil, "recover every stopped shard of this `site`")
	command.Flags().BoolVar(&options.IsForced, "force", false, "also retire shards that serve; omit it once their new incarnations have started")
	command.Flags().BoolVar(&options.AcceptsLoss, "accept-loss", false, "continue although a shard's latest off-site copy is missing, or its logs have diverged")
	backupPath := command.Flags().String("from", "", "also consider the backup in this `directory`")
	group.AddCommand(bindConfigEdit(command, func(command *cobra.Command, file *config.File, arguments []string) (err error) {
		if options.Shards, err = selectShards(file.Cluster, arguments, siteNames); err != nil {
			return err
		}
		if !command.Flags().Changed("from") {
			return recoverShards(command, flags, file, options, func(uint32) error { return nil })
		}
		return useBackupForRestore(*backupPath, file, func(backup *disaster.Backup) error {
			if err := backup.AddToOptions(file.Cluster, &options); err != nil {
				return fmt.Errorf("--from=%q: %w", *backupPath, err)
			}
			return recoverShards(command, flags, file, options, func(number uint32) error {
				return backup.SaveRestoreNumber(max(number, options.LastRestoreNumber))
			})
		})
	}))
}

func selectShards(cluster *topology.Cluster, shardNames, siteNames []string) (shards []topology.ShardID, err error) {
	for _, name := range shardNames {
		shard, found := cluster.FindShard(name)
		if !found {
			return nil, fmt.Errorf("shard=%q is not in the cluster: expected SITE/INDEX", name)
		}
		shards = append(shards, shard)
	}
	for _, name := range siteNames {
		siteIndex, found := cluster.FindSite(name)
		if !found {
			return nil, fmt.Errorf("--site=%q is not in the cluster", name)
		}
		for index := range cluster.Sites[siteIndex].ShardCount {
			shards = append(shards, topology.MakeShardID(siteIndex, index))
		}
	}
	if len(shards) == 0 {
		err = errors.New("name the shards to recover, or pass --site")
	}
	return shards, err
}

func recoverShards(command *cobra.Command, flags *remoteFlags, file *config.File, options disaster.RecoverOptions, saveNumber func(uint32) error) error {
	coordinator, err := flags.newCoordinator(command.Context(), file)
	if err != nil {
		return err
	}
	pendingPath := filepath.Join(filepath.Dir(file.Path), pendingRecoveryName)
	formatPending := func() []byte { return fmt.Appendf(nil, "%s %x\n", file.Cluster.ID, file.Cluster.HashRecoveries()) }
	pending, _ := os.ReadFile(pendingPath) // Without it, the shards only get another incarnation.
	options.IsPending = bytes.Equal(pending, formatPending())
	options.ConfirmCreation = func() error { return durable.RemoveFile(pendingPath) }
	options.SaveRecovery = func(cluster *topology.Cluster) error {
		if err := saveNumber(cluster.CountRecoveries()); err != nil {
			return err
		}
		file.Cluster = cluster
		if err := config.ReplaceFile(pendingPath, formatPending(), 0o644); err != nil {
			return err
		}
		if err := file.Save(); err != nil {
			return err
		}
		command.PrintErrf("Added recovery %d to %s. Copy it to every host; the command continues once the running nodes have it.\n", cluster.CountRecoveries(), file.Path)
		return nil
	}
	results, err := coordinator.Recover(options)
	if err != nil {
		return fmt.Errorf("%w; it is safe to repeat the command", err)
	}
	if slices.ContainsFunc(results, func(result disaster.ShardResult) bool { return result.NeedsSettlement }) {
		defer command.PrintErrln("Next, export each order with a change from 3 minutes before the earliest KNOWN UNTIL or restored snapshot on, and run `escrowd cluster settle --orders FILE --dry-run`.")
	}
	for _, result := range results {
		if result.IsUncreated {
			command.PrintErrf("Shard %s was never created, so it has lost nothing. Run `escrowd cluster bootstrap` to create it.\n", result.Shard)
		}
	}
	return (&remote{command: command, isJSON: flags.isJSON}).printResult(results, makeRecoveryTable(results))
}

func makeRecoveryTable(results []disaster.ShardResult) *table {
	shards := &table{header: "SHARD\tINCARNATION\tNEEDS SETTLEMENT\tKNOWN UNTIL"}
	for _, result := range results {
		knownUntil := result.KnownUntil.Format(time.RFC3339)
		if !result.NeedsSettlement {
			knownUntil = "-"
		} else if result.KnownUntil.IsZero() {
			knownUntil = "unknown: all calls are needed"
		}
		shards.addRow(result.Shard, result.Incarnation, result.NeedsSettlement, knownUntil)
	}
	return shards
}
