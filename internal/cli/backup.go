package cli

import (
	"errors"
	"fmt"
	"os"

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
		run := &backupRun{flags: flags, directory: arguments[0]}
		run.file = file
		if _, err := run.reloadInputs(); err != nil {
			return err
		}
		if *follows {
			return run.followCluster(command)
		}
		result, err := run.updateBackup(command.Context())
		if err != nil {
			return err
		}
		return (&remote{command: command, isJSON: flags.isJSON}).printResult(result, (&table{header: "SHARDS\tADDED BYTES"}).addRow(result.ShardCount, result.AddedBytes))
	}))
}

// useBackupForRestore is for a command that holds the lock of config.Edit on file, which may be the backup's own.
func useBackupForRestore(path string, file *config.File, use func(*disaster.Backup) error) error {
	directoryInfo, err := os.Stat(path)
	if err != nil {
		return fmt.Errorf("--from: %w", err)
	}
	openDirectory := disk.OpenDirectory
	if lockedInfo, err := os.Stat(config.GetLockedDirectory(file.Path)); err == nil && os.SameFile(lockedInfo, directoryInfo) {
		openDirectory = disk.OpenLockedDirectory
	}
	return useBackup(path, file.Cluster.ID, openDirectory, disaster.OpenBackup, func(backup *disaster.Backup, _ disk.FS) error { return use(backup) })
}

// useBackup keeps the directory at path open while use runs.
func useBackup(path, clusterID string, openDirectory func(string) (*disk.Directory, error), open func(disk.FS, string) (*disaster.Backup, error),
	use func(*disaster.Backup, disk.FS) error,
) error {
	directory, err := openDirectory(path)
	if err != nil {
		return fmt.Errorf("directory=%q: %w", path, err)
	}
	backup, err := open(directory, clusterID)
	if err != nil {
		return errors.Join(fmt.Errorf("directory=%q: %w", path, err), directory.Close())
	}
	return errors.Join(use(backup, directory), backup.Close(), directory.Close())
}
