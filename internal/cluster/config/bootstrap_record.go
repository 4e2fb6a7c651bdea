package config

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"strconv"
	"strings"
)

const (
	// BootstrapRecordName is the file beside the configuration that holds the id of the cluster that has been created.
	// Nodes on unmounted directories cannot know that.
	BootstrapRecordName = "bootstrapped"
	// bootstrapChecksumSuffix names a separate file, because earlier commands compare the whole record with the id.
	bootstrapChecksumSuffix = ".checksum"
	// bootstrapMapVersionSuffix names the file that holds the latest map version whose shards have all been created.
	bootstrapMapVersionSuffix = ".map_version"
)

// WriteBootstrapRecord records that the cluster has been created.
func WriteBootstrapRecord(recordPath, clusterID string) error {
	if err := ReplaceFile(recordPath, []byte(clusterID), 0o644); err != nil {
		return err
	}
	return ReplaceFile(recordPath+bootstrapChecksumSuffix, []byte(formatIDChecksum(clusterID)), 0o644)
}

// WriteCreatedMapVersion records beside recordPath that every shard up to mapVersion has been created.
func WriteCreatedMapVersion(recordPath string, mapVersion uint32) error {
	return ReplaceFile(recordPath+bootstrapMapVersionSuffix, fmt.Appendln(nil, mapVersion), 0o644)
}

// ReadCreatedMapVersion returns the version that WriteCreatedMapVersion has recorded. Earlier commands have recorded none.
func ReadCreatedMapVersion(recordPath string) (mapVersion uint32, isRecorded bool, err error) {
	path := recordPath + bootstrapMapVersionSuffix
	content, err := ReadText(path)
	if errors.Is(err, os.ErrNotExist) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	parsedVersion, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 32)
	if err != nil {
		return 0, false, fmt.Errorf("file=%q is damaged; mount every data directory, delete the file, and repeat the command: %w", path, err)
	}
	return uint32(parsedVersion), true, nil
}

func formatIDChecksum(clusterID string) string {
	return fmt.Sprintf("crc32=%08x", crc32.ChecksumIEEE([]byte(strings.TrimSpace(clusterID))))
}

// MayRecordCluster is false only if recordPath does not exist, or is the intact record of a cluster other than clusterID.
func MayRecordCluster(recordPath, clusterID string) (bool, error) {
	if _, err := os.Lstat(recordPath); errors.Is(err, os.ErrNotExist) { // A symbolic link's target may be unmounted.
		return false, nil
	}
	content, err := ReadText(recordPath)
	checksum, _ := ReadText(recordPath + bootstrapChecksumSuffix) // Without it, the record counts as damaged.
	recordedID := strings.TrimSpace(string(content))
	return recordedID == strings.TrimSpace(clusterID) || strings.TrimSpace(string(checksum)) != formatIDChecksum(recordedID), err
}
