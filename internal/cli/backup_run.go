package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

const backupInterval = time.Second

// backupRun is one `escrowd cluster backup`.
type backupRun struct {
	flags       *remoteFlags
	backup      *disaster.Backup
	file        *config.File
	directory   string
	savedConfig string
	lastMessage string
}

type backupResult struct {
	ShardCount int   `json:"shards"`
	AddedBytes int64 `json:"added_bytes"`
}

// startShards calls update concurrently for each shard. wait returns the error of the first shard that has one.
func (run *backupRun) startShards(ctx context.Context, update func(shardIndex int, backup *disaster.ShardBackup) error) (wait func() error, err error) {
	coordinator, err := run.flags.newCoordinator(ctx, run.file)
	if err != nil {
		return nil, err
	}
	var group sync.WaitGroup
	shards := run.file.Cluster.ListShards()
	errs := make([]error, len(shards))
	for index, shard := range shards {
		backup := coordinator.NewShardBackup(run.backup, shard)
		group.Go(func() { errs[index] = errors.Join(update(index, backup), backup.Close()) })
	}
	return func() error {
		group.Wait()
		return cmp.Or(errs...)
	}, nil
}

func (run *backupRun) updateBackup(ctx context.Context) (backupResult, error) {
	if err := run.saveConfig(); err != nil {
		return backupResult{}, fmt.Errorf("%w: %w", disaster.ErrBackupIncomplete, err)
	}
	var totalBytes atomic.Int64
	wait, err := run.startShards(ctx, func(_ int, backup *disaster.ShardBackup) error {
		addedBytes, err := backup.RunPass()
		totalBytes.Add(addedBytes)
		return err
	})
	if err == nil {
		err = wait()
	}
	return backupResult{len(run.file.Cluster.ListShards()), totalBytes.Load()}, err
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
	run.file, run.savedConfig = file, string(text)
	return nil
}

func (run *backupRun) followCluster(command *cobra.Command) (err error) {
	_ = run.saveConfig() // followConfiguration repeats it, and reports its error.
	for err == nil && command.Context().Err() == nil {
		err = run.followConfiguration(command)
	}
	return err
}

// followConfiguration returns once the configuration has changed. It prints each change between success and failure.
func (run *backupRun) followConfiguration(command *cobra.Command) error {
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	file, lastErrs := run.file, make([]atomic.Pointer[error], len(run.file.Cluster.ListShards()))
	wait, err := run.startShards(ctx, func(shardIndex int, backup *disaster.ShardBackup) error {
		defer cancel()
		for isFollowing := true; isFollowing; isFollowing = awaitNextPass(ctx) {
			_, err := backup.RunPass()
			if err != nil && !errors.Is(err, disaster.ErrBackupIncomplete) {
				return err
			}
			lastErrs[shardIndex].Store(&err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for run.file == file && awaitNextPass(ctx) {
		if err := run.saveConfig(); err != nil {
			run.printChange(command, fmt.Sprintf("%v: %v", disaster.ErrBackupIncomplete, err))
		} else if message := describePasses(lastErrs); run.file == file && ctx.Err() == nil {
			run.printChange(command, message)
		}
	}
	cancel()
	return wait()
}

// describePasses returns "" while no pass has failed, and some shard has not ended its first.
func describePasses(lastErrs []atomic.Pointer[error]) string {
	message := "the backup is current"
	for index := range lastErrs {
		if err := lastErrs[index].Load(); err == nil {
			message = ""
		} else if *err != nil {
			return (*err).Error()
		}
	}
	return message
}

func (run *backupRun) printChange(command *cobra.Command, message string) {
	if message != "" && message != run.lastMessage {
		run.lastMessage = message
		command.PrintErrln(time.Now().UTC().Format(time.RFC3339), message)
	}
}

// awaitNextPass returns false if ctx has ended.
func awaitNextPass(ctx context.Context) bool {
	select {
	case <-ctx.Done():
	case <-time.After(backupInterval):
	}
	return ctx.Err() == nil
}
