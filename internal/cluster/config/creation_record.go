package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"github.com/escrowd/escrowd/internal/base/durable"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// CreationRecordDirectoryName is the directory beside the configuration in which nodes record the shards that exist.
// A record is an empty file, so it cannot be damaged, and the nodes of a host can share it.
const CreationRecordDirectoryName = "created-shards"

// getCreationRecordPath distinguishes a shard from one that is added under the same name after a restore with an older
// configuration: a later recovery precedes that addition.
func getCreationRecordPath(configDirectory string, cluster *topology.Cluster, shard topology.ShardID) string {
	mapVersion, earlierRecoveryNumber := cluster.GetShardMapVersion(shard), 0
	for index, recovery := range cluster.Recoveries {
		if recovery.MapVersion < mapVersion && len(recovery.Shards) > 0 { // A skipped number has neither shards nor a version.
			earlierRecoveryNumber = index + 1
		}
	}
	hash := xxhash.Sum64(fmt.Appendf(nil, "%q %d %d", cluster.ID, cluster.HashMap(mapVersion), earlierRecoveryNumber))
	name := fmt.Sprintf("%s-%d.%016x", cluster.Sites[shard.GetSiteIndex()].Name, shard.GetIndex(), hash)
	return filepath.Join(configDirectory, CreationRecordDirectoryName, name)
}

// WriteCreationRecord durably records that shard exists. It writes nothing if the record does.
func WriteCreationRecord(configDirectory string, cluster *topology.Cluster, shard topology.ShardID) error {
	path := getCreationRecordPath(configDirectory, cluster, shard)
	if _, err := os.Lstat(path); err == nil {
		return nil
	}
	if err := durable.CreateDirectory(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(path, nil, 0o644); err != nil { //nolint:gosec // It is empty.
		return err
	}
	return durable.SyncPath(filepath.Dir(path))
}

// FindCreationRecord returns the path of a node's or a command's record which shows that shard exists, or "". A record
// that cannot be read counts as one.
func FindCreationRecord(configDirectory string, cluster *topology.Cluster, shard topology.ShardID) string {
	path := getCreationRecordPath(configDirectory, cluster, shard)
	if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
		return path
	}
	path = filepath.Join(configDirectory, BootstrapRecordName)
	if isRecorded, err := MayRecordCluster(path, cluster.ID); !isRecorded && err == nil {
		return ""
	}
	mapVersion := cluster.GetShardMapVersion(shard)
	if mapVersion == 0 {
		return path
	}
	if createdVersion, _, err := ReadCreatedMapVersion(path); err != nil || createdVersion >= mapVersion {
		return path + bootstrapMapVersionSuffix
	}
	return ""
}
