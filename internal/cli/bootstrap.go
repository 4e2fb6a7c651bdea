package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/config"
)

const (
	// bootstrapRecordName is the file beside the configuration that holds the id of the cluster that has been created.
	// Nodes on unmounted directories cannot know that.
	bootstrapRecordName   = "bootstrapped"
	bootstrapPollInterval = 200 * time.Millisecond
)

func addBootstrapCommand(group *cobra.Command, flags *remoteFlags) {
	var configPath string
	command := flags.addCommand(group, "bootstrap", "Create the shards of a new cluster", func(ctx context.Context, remote *remote, _ []string) error {
		status, err := bootstrapOnce(ctx, remote, configPath)
		return printBootstrapStatus(remote, status, err)
	})
	command.Long = `Create the shards of a new cluster. A node on an empty directory only joins shards that exist.

The command waits up to --timeout for every node of the configuration, and returns when all shards have been created. It needs to
reach only one node. On a cluster that has been bootstrapped it changes nothing.

It records its success in the file "` + bootstrapRecordName + `" beside --config, and from then on only waits for the shards. Where it
has no such record, it would create a second, empty cluster if every data directory were unmounted, so run it once.`
	command.Flags().StringVar(&configPath, "config", config.FileName, "cluster configuration file, beside which the success is recorded")
	command.PreRun = func(*cobra.Command, []string) { flags.waitsForStart = true }
}

func bootstrapOnce(ctx context.Context, remote *remote, configPath string) (status client.BootstrapStatus, err error) {
	cluster, err := remote.GetCluster(ctx)
	if err != nil {
		return status, err
	}
	recordPath := filepath.Join(filepath.Dir(configPath), bootstrapRecordName)
	recordedID, err := config.ReadText(recordPath)
	switch trimmedID := strings.TrimSpace(string(recordedID)); {
	case errors.Is(err, os.ErrNotExist):
	case err != nil:
		return status, err
	case trimmedID == "" || trimmedID == strings.TrimSpace(cluster.ID): // A truncated record may be this cluster's.
		if status, err = waitForShards(ctx, remote); err != nil {
			err = fmt.Errorf("file=%q shows that the cluster exists, so no shard was created; mount the data directories: %w", recordPath, err)
		}
		return status, err
	}
	if status, err = remote.Bootstrap(ctx); err != nil {
		return status, err
	}
	file, recordErr := config.Load(configPath)
	if recordErr == nil && file.Cluster.ID != cluster.ID {
		recordErr = fmt.Errorf("--config=%q describes another cluster", configPath)
	} else if recordErr == nil {
		recordErr = config.ReplaceFile(recordPath, []byte(cluster.ID), 0o644)
	}
	if recordErr != nil {
		remote.command.PrintErrf("The bootstrap is not recorded, so never repeat it on unmounted directories: %v\n", recordErr)
	}
	return status, nil
}

// waitForShards returns the shards that do not serve, once there are none or ctx has ended.
func waitForShards(ctx context.Context, remote *remote) (status client.BootstrapStatus, err error) {
	for {
		cluster, err := remote.GetClusterStatus(ctx)
		if err != nil {
			return status, err
		}
		status.Pending = nil
		for _, shard := range cluster.Shards {
			if !shard.IsServing() {
				status.Pending = append(status.Pending, api.PendingShard{Shard: shard.Name, Problem: shard.State})
			}
		}
		if status.Complete = len(status.Pending) == 0; status.Complete {
			return status, nil
		}
		time.Sleep(bootstrapPollInterval)
	}
}

func printBootstrapStatus(remote *remote, status client.BootstrapStatus, err error) error {
	switch {
	case err == nil && !remote.isJSON:
		_, err = fmt.Fprintln(remote.command.OutOrStdout(), "Every shard has been created.")
		return err
	case err == nil:
		return remote.printResult(status)
	case len(status.Pending) == 0:
		return err
	}
	rows := &table{header: "SHARD\tPROBLEM"}
	for _, pending := range status.Pending {
		rows.addRow(pending.Shard, pending.Problem)
	}
	return errors.Join(remote.printResult(status, rows), fmt.Errorf("shardCount=%d shards are pending; it is safe to repeat the command: %w", len(status.Pending), err))
}
