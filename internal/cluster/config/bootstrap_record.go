package config

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"strings"
)

const (
	// BootstrapRecordName is the file beside the configuration that holds the id of the cluster that has been created.
	// Nodes on unmounted directories cannot know that.
	BootstrapRecordName = "bootstrapped"
	// bootstrapChecksumSuffix names a separate file, because earlier commands compare the whole record with the id.
	bootstrapChecksumSuffix = ".checksum"
)

// WriteBootstrapRecord records that the cluster has been created.
func WriteBootstrapRecord(recordPath, clusterID string) error {
	if err := ReplaceFile(recordPath, []byte(clusterID), 0o644); err != nil {
		return err
	}
	return ReplaceFile(recordPath+bootstrapChecksumSuffix, []byte(formatIDChecksum(clusterID)), 0o644)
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
