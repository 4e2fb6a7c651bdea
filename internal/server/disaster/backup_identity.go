package disaster

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// backupVersionFormat follows the cluster's id from version 9 on. An earlier build takes it for a part of the id, and so refuses the backup.
const backupVersionFormat = " (cluster_version=%d, which needs a newer build)"

// backupIdentity is the content of backupFileName. It is safe for concurrent use.
type backupIdentity struct {
	fs        disk.FS
	clusterID string
	mutex     sync.Mutex
	// version is the highest cluster version whose formats the records may have, or 0 for those before 9.
	version protocol.Version
}

func (identity *backupIdentity) formatContent(version protocol.Version) string {
	if version == 0 {
		return identity.clusterID
	}
	return identity.clusterID + fmt.Sprintf(backupVersionFormat, version)
}

// loadFile fails unless the file names the cluster, and a version that this build supports.
func (identity *backupIdentity) loadFile() error {
	identity.mutex.Lock()
	defer identity.mutex.Unlock()
	content, err := storage.ReadAtomicFile(identity.fs, backupFileName)
	var version protocol.Version
	_, _ = fmt.Sscanf(strings.TrimPrefix(string(content), identity.clusterID), backupVersionFormat, &version) // The comparison below checks it.
	switch {
	case errors.Is(err, os.ErrNotExist):
		return fmt.Errorf("it has no file=%q, so `escrowd cluster backup` has not written it", backupFileName)
	case err != nil:
		return err
	case string(content) != identity.formatContent(version):
		return fmt.Errorf("it is a backup of cluster=%q, but the configuration describes cluster=%q", content, identity.clusterID)
	}
	identity.version = version
	return requireSupportedVersion(version)
}

func requireSupportedVersion(version protocol.Version) error {
	if version > protocol.SupportedVersions.Max {
		return fmt.Errorf("the records have cluster_version=%d, but this build supports versions=%s; use a build that supports %[1]d", version, protocol.SupportedVersions)
	}
	return nil
}

// raiseVersion must precede the first write of records that were read under version.
func (identity *backupIdentity) raiseVersion(version protocol.Version) error {
	identity.mutex.Lock()
	defer identity.mutex.Unlock()
	if version <= identity.version {
		return nil
	}
	err := requireSupportedVersion(version)
	if err == nil {
		err = storage.WriteAtomicFile(identity.fs, backupFileName, []byte(identity.formatContent(version)))
	}
	if err == nil {
		identity.version = version
	}
	return err
}

// VerifyIdentity fails if the directory no longer says that it is a backup of the cluster.
func (b *Backup) VerifyIdentity() error { return b.identity.loadFile() }

// GetClusterVersion returns the version that a node must support to restore the backup, or 0 if any does.
func (b *Backup) GetClusterVersion() protocol.Version {
	b.identity.mutex.Lock()
	defer b.identity.mutex.Unlock()
	return b.identity.version
}
