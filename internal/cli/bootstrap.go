package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/config"
)

const (
	bootstrapPollInterval = 200 * time.Millisecond
	// bootstrapStepTimeout is too short for a reboot, before which the nodes' watermarks refuse an unmounted directory.
	bootstrapStepTimeout = 3 * time.Second
)

func addBootstrapCommand(group *cobra.Command, flags *remoteFlags) {
	var configPath string
	command := flags.addCommand(group, "bootstrap", "Create the shards of a new cluster, or added ones", func(ctx context.Context, remote *remote, _ []string) error {
		status, err := bootstrapOnce(ctx, remote, configPath)
		return printBootstrapStatus(remote, status, err)
	})
	command.Long = `Create the shards of a new cluster, or added ones. A node on an empty directory only joins shards that exist.

The command waits up to --timeout for every node of the configuration, and returns when all shards have been created. It needs to
reach only one node. On a cluster that has been bootstrapped it changes nothing.

It records its success in the file "` + config.BootstrapRecordName + `" beside --config, and from then on creates only added shards, once
all earlier ones serve. The nodes record each shard in "` + config.CreationRecordDirectoryName + `" beside their configuration, if that is writable.
With either record they refuse to create a second, empty cluster on unmounted data directories, whoever asks.`
	command.Flags().StringVar(&configPath, "config", config.FileName, "cluster configuration file, beside which the success is recorded")
	command.PreRun = func(*cobra.Command, []string) { flags.waitsForStart = true }
}

func bootstrapOnce(ctx context.Context, remote *remote, configPath string) (status client.BootstrapStatus, err error) {
	cluster, err := remote.GetCluster(ctx)
	if err != nil {
		return status, err
	}
	recordPath := getBootstrapRecordPath(configPath)
	switch isRecorded, err := config.MayRecordCluster(recordPath, cluster.ID); {
	case err != nil:
		return status, err
	case isRecorded:
		return createAddedShards(ctx, remote, cluster, recordPath)
	}
	if status, err = remote.Bootstrap(ctx); err != nil {
		return status, err
	}
	file, recordErr := config.Load(configPath)
	if recordErr == nil && file.Cluster.ID != cluster.ID {
		recordErr = fmt.Errorf("--config=%q describes another cluster", configPath)
	} else if recordErr == nil {
		recordErr = errors.Join(config.WriteBootstrapRecord(recordPath, cluster.ID), config.WriteCreatedMapVersion(recordPath, getLatestMapVersion(cluster)))
	}
	printRecordError(remote, recordErr)
	return status, nil
}

func getBootstrapRecordPath(configPath string) string {
	return filepath.Join(filepath.Dir(configPath), config.BootstrapRecordName)
}

// limitCreatedMapVersion precedes an addition. After a restore with a backup's configuration, that reuses a recorded version.
func limitCreatedMapVersion(file *config.File, maxVersion uint32) error {
	recordPath := getBootstrapRecordPath(file.Path)
	createdVersion, isVersionRecorded, err := config.ReadCreatedMapVersion(recordPath)
	if err != nil {
		return err
	}
	// A backup has no record. A node's copy of the lost one would prevent the creation, until this file replaces it.
	// That copy may cover every earlier addition, so this file must too.
	_, err = os.Lstat(recordPath)
	mayBeLost := errors.Is(err, os.ErrNotExist) && !isVersionRecorded && len(file.Cluster.Recoveries) > 0
	if createdVersion > maxVersion || mayBeLost {
		return config.WriteCreatedMapVersion(recordPath, maxVersion)
	}
	return nil
}

func printRecordError(remote *remote, err error) {
	if err != nil {
		remote.command.PrintErrf("The bootstrap is not recorded, so never repeat it on unmounted directories: %v\n", err)
	}
}

func getLatestMapVersion(cluster client.Cluster) (mapVersion uint32) {
	for _, shard := range cluster.Shards {
		mapVersion = max(mapVersion, shard.MapVersion)
	}
	return mapVersion
}

// getCreatedMapVersion returns the latest map version up to which status shows that every added shard has been created.
func getCreatedMapVersion(cluster client.Cluster, status client.BootstrapStatus) uint32 {
	mapVersion := min(getLatestMapVersion(cluster), status.MapVersion)
	for _, shard := range cluster.Shards {
		name := fmt.Sprintf("%s/%d", shard.Site, shard.Index)
		if shard.MapVersion > 0 && slices.ContainsFunc(status.Pending, func(pending api.PendingShard) bool { return pending.Shard == name }) {
			mapVersion = min(mapVersion, shard.MapVersion-1)
		}
	}
	return mapVersion
}

// createAddedShards asks for creations only while every recorded shard serves, so that none is made on unmounted directories.
// That delays nothing, because an added shard serves only once all older ones have registered it.
func createAddedShards(ctx context.Context, remote *remote, cluster client.Cluster, recordPath string) (client.BootstrapStatus, error) {
	createdVersion, isVersionRecorded, err := config.ReadCreatedMapVersion(recordPath)
	if err != nil {
		return client.BootstrapStatus{}, err
	}
	isAdded := map[string]bool{}
	for _, shard := range cluster.Shards {
		if shard.MapVersion > createdVersion {
			isAdded[fmt.Sprintf("%s/%d", shard.Site, shard.Index)] = true
		}
	}
	var addedStatus client.BootstrapStatus
	for {
		switch status, err := waitForRecordedShards(ctx, remote, isAdded, isVersionRecorded); {
		case err != nil && len(addedStatus.Pending) > 0:
			return addedStatus, err
		case err != nil:
			return status, fmt.Errorf("no shard was created, because file=%q shows that the cluster exists, and its shards must serve first; `escrowd cluster status` names the remedy: %w", recordPath, err)
		case len(isAdded) == 0:
			if !isVersionRecorded {
				printRecordError(remote, config.WriteCreatedMapVersion(recordPath, 0))
			}
			return status, nil
		}
		stepContext, cancel := context.WithTimeout(ctx, bootstrapStepTimeout)
		status, err := remote.CreateAddedShards(stepContext)
		cancel()
		// An earlier addition already sells while a later one is pending, which may outlast the command.
		if version := getCreatedMapVersion(cluster, status); version > createdVersion {
			createdVersion = version
			printRecordError(remote, config.WriteCreatedMapVersion(recordPath, version))
		}
		if !errors.Is(err, context.DeadlineExceeded) {
			return status, err
		}
		if len(status.Pending) > 0 {
			addedStatus = status
		}
	}
}

// waitForRecordedShards returns the recorded shards that neither serve nor are being recovered, once there are none or ctx has ended.
func waitForRecordedShards(ctx context.Context, remote *remote, isAdded map[string]bool, isVersionRecorded bool) (status client.BootstrapStatus, err error) {
	for {
		cluster, err := remote.GetClusterStatus(ctx)
		if err != nil {
			return status, err
		}
		status.Pending = nil
		// A new incarnation does not know which added shards exist. Only the record or a surviving registrar prevents their second creation.
		canDetectSecondCreation := isVersionRecorded ||
			slices.ContainsFunc(cluster.Shards, func(shard client.ShardStatus) bool { return shard.IsServing() && !isAdded[shard.Name] })
		for _, shard := range cluster.Shards {
			// A new incarnation inherits its records only once its recovery's added shards have started, and those may need an uncreated registrar.
			isRecovering := canDetectSecondCreation && shard.Incarnation > 0 && !shard.LeaderMissing
			if !shard.IsServing() && !isRecovering && !isAdded[shard.Name] {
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
