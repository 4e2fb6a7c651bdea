package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

func addBackupCommand(group *cobra.Command, flags *remoteFlags) {
	command := &cobra.Command{Use: "backup DIRECTORY", Short: "Copy every shard's records to a directory, while the cluster sells", Args: cobra.ExactArgs(1)}
	command.Long = `Copy every shard's records, and --config, to a directory. A repeat adds only what is new, and is safe to interrupt.
The backup has no keys or tokens. "escrowd cluster recover --from DIRECTORY" restores it: see docs/backups.md.`
	follows := command.Flags().Bool("follow", false, "repeat every second until interrupted")
	group.AddCommand(bindConfigAction(command, func(command *cobra.Command, file *config.File, arguments []string) error {
		return useBackup(arguments[0], file.Cluster.ID, disaster.CreateBackup, func(backup *disaster.Backup) error {
			run := &backupRun{flags: flags, backup: backup, file: file, directory: arguments[0]}
			if *follows {
				return run.followCluster(command)
			}
			result, err := run.updateBackup(command.Context())
			if err != nil {
				return err
			}
			return (&remote{command: command, isJSON: flags.isJSON}).printResult(result, (&table{header: "SHARDS\tADDED BYTES"}).addRow(result.ShardCount, result.AddedBytes))
		})
	}))
}

// useBackup locks the directory at path while use runs.
func useBackup(path, clusterID string, open func(disk.FS, string) (*disaster.Backup, error), use func(*disaster.Backup) error) error {
	directory, err := disk.OpenDirectory(path)
	if err != nil {
		return fmt.Errorf("directory=%q: %w", path, err)
	}
	backup, err := open(directory, clusterID)
	if err != nil {
		return errors.Join(fmt.Errorf("directory=%q: %w", path, err), directory.Close())
	}
	return errors.Join(use(backup), backup.Close(), directory.Close())
}
