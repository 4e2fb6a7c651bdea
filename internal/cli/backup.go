package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

const backupInterval = time.Second

func addBackupCommand(group *cobra.Command, flags *remoteFlags) {
	command := &cobra.Command{Use: "backup DIRECTORY", Short: "Copy every shard's records to a directory, while the cluster sells", Args: cobra.ExactArgs(1)}
	command.Long = `Copy every shard's records, and --config, to a directory. A repeat adds only what is new, and is safe to interrupt.
The backup has no keys or tokens. "escrowd cluster recover --from DIRECTORY" restores it: see docs/backups.md.`
	follows := command.Flags().Bool("follow", false, "repeat every second until interrupted")
	group.AddCommand(bindConfigAction(command, func(command *cobra.Command, file *config.File, arguments []string) error {
		coordinator, err := flags.newCoordinator(command.Context(), file)
		if err != nil {
			return err
		}
		return useBackup(arguments[0], file.Cluster.ID, disaster.CreateBackup, func(backup *disaster.Backup) error {
			run := &backupRun{coordinator: coordinator, backup: backup, file: file, directory: arguments[0]}
			if *follows {
				return run.followCluster(command)
			}
			result, err := run.updateBackup()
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

type backupRun struct {
	coordinator *disaster.Coordinator
	backup      *disaster.Backup
	// file is shared with the coordinator.
	file        *config.File
	directory   string
	savedConfig string
}

func (run *backupRun) updateBackup() (disaster.BackupResult, error) {
	if err := run.saveConfig(); err != nil {
		return disaster.BackupResult{}, fmt.Errorf("%w: %w", disaster.ErrBackupIncomplete, err)
	}
	return run.coordinator.UpdateBackup(run.backup)
}

// saveConfig adopts a changed configuration, which may have added or recovered shards.
func (run *backupRun) saveConfig() error {
	text, err := os.ReadFile(run.file.Path)
	if err != nil || string(text) == run.savedConfig {
		return err
	}
	file, err := config.Load(run.file.Path)
	if err != nil {
		return err
	}
	if file.Cluster.ID != run.file.Cluster.ID {
		return fmt.Errorf("file=%q now describes cluster=%q, expected %q", file.Path, file.Cluster.ID, run.file.Cluster.ID)
	}
	if err := config.ReplaceFile(filepath.Join(run.directory, config.FileName), text, 0o644); err != nil {
		return err
	}
	*run.file, run.coordinator.Cluster, run.savedConfig = *file, file.Cluster, string(text)
	return nil
}

// followCluster prints each change between success and failure.
func (run *backupRun) followCluster(command *cobra.Command) error {
	for ctx, lastMessage := command.Context(), ""; ctx.Err() == nil; {
		message := "the backup is current"
		if _, err := run.updateBackup(); errors.Is(err, disaster.ErrBackupIncomplete) {
			message = err.Error()
		} else if err != nil {
			return err
		}
		if message != lastMessage && ctx.Err() == nil {
			lastMessage = message
			command.PrintErrln(time.Now().UTC().Format(time.RFC3339), message)
		}
		select {
		case <-ctx.Done():
		case <-time.After(backupInterval):
		}
	}
	return nil
}
