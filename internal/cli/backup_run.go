package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

const (
	backupInterval       = time.Second
	currentBackupMessage = "the backup is current"
)

// backupRun is one `escrowd cluster backup`.
type backupRun struct {
	backupInputs
	flags       *remoteFlags
	directory   string
	lastMessage string
}

type backupResult struct {
	ShardCount int   `json:"shards"`
	AddedBytes int64 `json:"added_bytes"`
}

// backupPass is disaster.ShardBackup.RunPass.
type backupPass func() (addedBytes int64, err error)

// runShards opens the directory, and calls update concurrently for each shard. Meanwhile it calls supervise, which must call wait.
// That returns the error of the first shard that has one.
func (run *backupRun) runShards(ctx context.Context, update func(shardIndex int, runPass backupPass) error, supervise func(backup *disaster.Backup, wait func() error) error) error {
	coordinator, err := run.flags.newCoordinator(ctx, run.file)
	if err != nil {
		return err
	}
	return useBackup(run.directory, run.file.Cluster.ID, disk.OpenDirectory, disaster.CreateBackup, func(backup *disaster.Backup, directory disk.FS) error {
		if err = backup.CheckConfiguration(run.file.Cluster); err == nil {
			err = run.saveConfig(false)
		}
		if err != nil {
			return fmt.Errorf("%w: directory=%q: %w", disaster.ErrBackupIncomplete, run.directory, err)
		}
		var group sync.WaitGroup
		shards := run.file.Cluster.ListShards()
		errs := make([]error, len(shards))
		for index, shard := range shards {
			fs := &watchedFS{FS: directory, path: run.directory, files: map[string]os.FileInfo{}}
			shardBackup := coordinator.NewShardBackup(backup.UseFS(fs), shard)
			group.Go(func() {
				errs[index] = errors.Join(update(index, func() (int64, error) { return fs.runVerified(shardBackup.RunPass) }), shardBackup.Close())
			})
		}
		return supervise(backup, func() error {
			group.Wait()
			return cmp.Or(errs...)
		})
	})
}

func (run *backupRun) updateBackup(ctx context.Context) (backupResult, error) {
	var totalBytes atomic.Int64
	err := run.runShards(ctx, func(_ int, runPass backupPass) error {
		addedBytes, err := runPass()
		totalBytes.Add(addedBytes)
		return err
	}, func(backup *disaster.Backup, wait func() error) error {
		if err := wait(); err != nil {
			return err
		}
		return errors.Join(backup.VerifyIdentity(), run.saveConfig(true))
	})
	return backupResult{len(run.file.Cluster.ListShards()), totalBytes.Load()}, err
}

// followCluster opens and verifies the directory again after each change of its inputs, and after an error that may pass.
func (run *backupRun) followCluster(command *cobra.Command) error {
	for command.Context().Err() == nil {
		err := run.followConfiguration(command)
		if err == nil {
			continue
		}
		if !slices.ContainsFunc([]error{disaster.ErrBackupIncomplete, errFileChanged, syscall.ENOSPC, syscall.EDQUOT}, func(transient error) bool { return errors.Is(err, transient) }) {
			return err
		}
		run.printChange(command, describeFailure(err))
		awaitNextPass(command.Context())
		_, _ = run.reloadInputs() // followConfiguration repeats it, and reports its error.
	}
	return nil
}

// followConfiguration returns once an input has changed. It prints each change between success and failure.
func (run *backupRun) followConfiguration(command *cobra.Command) error {
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	lastErrs := make([]atomic.Pointer[error], len(run.file.Cluster.ListShards()))
	return run.runShards(ctx, func(shardIndex int, runPass backupPass) error {
		defer cancel()
		for isFollowing := true; isFollowing; isFollowing = awaitNextPass(ctx) {
			_, err := runPass()
			if err != nil && !errors.Is(err, disaster.ErrBackupIncomplete) {
				return err
			}
			lastErrs[shardIndex].Store(&err)
		}
		return nil
	}, func(backup *disaster.Backup, wait func() error) error {
		err := run.reportPasses(ctx, command, backup, lastErrs)
		cancel()
		return cmp.Or(wait(), err)
	})
}

func (run *backupRun) reportPasses(ctx context.Context, command *cobra.Command, backup *disaster.Backup, lastErrs []atomic.Pointer[error]) error {
	for awaitNextPass(ctx) {
		if err := backup.VerifyIdentity(); err != nil {
			return fmt.Errorf("%w: directory=%q: %w", disaster.ErrBackupIncomplete, run.directory, err)
		}
		hasChanged, err := run.reloadInputs()
		if hasChanged {
			return nil
		}
		message := describePasses(lastErrs)
		if err = cmp.Or(err, run.saveConfig(message == currentBackupMessage)); err != nil {
			message = describeFailure(err)
		}
		if ctx.Err() == nil {
			run.printChange(command, message)
		}
	}
	return nil
}

func describeFailure(err error) string {
	if errors.Is(err, disaster.ErrBackupIncomplete) {
		return err.Error()
	}
	return fmt.Sprintf("%v: %v", disaster.ErrBackupIncomplete, err)
}

// describePasses returns "" while no pass has failed, and some shard has not ended its first.
func describePasses(lastErrs []atomic.Pointer[error]) string {
	message := currentBackupMessage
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
