package shard

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage"
)

// OriginFileName is the file that holds the fileOrigin as of the last start. Without it, a copy counts as the original.
const OriginFileName = "origin"

// fileOrigin tells a data directory from a copy of its files, which has the same bytes but other birth times. It cannot
// see a snapshot of the volume, and restoreMarker.go covers restores that keep the identity file's inode. Each field is 0 if it is unknown.
type fileOrigin struct {
	IdentityBirth int64
	// SegmentBirth is the latest of the WAL segments that were born after their last modification. Such a file is
	// a copy with its original's time, as from rsync, which leaves the unchanged identity file alone.
	SegmentBirth int64
}

func (origin fileOrigin) isCopyOf(saved fileOrigin) bool {
	isKnown := origin.IdentityBirth != 0 && saved.IdentityBirth != 0
	return isKnown && (origin.IdentityBirth != saved.IdentityBirth || origin.SegmentBirth > saved.SegmentBirth)
}

func (m *ReplicaManager) findOrigin() (origin fileOrigin, err error) {
	names, err := m.config.FS.List()
	if err != nil {
		return origin, err
	}
	for _, name := range names {
		if isSegment := strings.HasPrefix(name, "wal-") && strings.HasSuffix(name, ".log"); !isSegment && name != identityName {
			continue
		}
		switch times, err := m.config.FS.GetFileTimes(name); {
		case errors.Is(err, os.ErrNotExist): // The open WAL has recycled the segment.
		case err != nil:
			return origin, err
		case name == identityName:
			origin.IdentityBirth = times.Birth
		// `cpio -a` truncates the modification time to seconds. A clock that is set back lowers the change time too.
		case time.Duration(times.Birth).Truncate(time.Second) > time.Duration(times.Modification) && times.Change >= times.Birth:
			origin.SegmentBirth = max(origin.SegmentBirth, times.Birth)
		}
	}
	return origin, nil
}

// loadOrigin returns the zero value for a new directory, one of an earlier format, and a damaged file.
func (m *ReplicaManager) loadOrigin() (saved fileOrigin, err error) {
	data, err := storage.ReadAtomicFile(m.config.FS, OriginFileName)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, storage.ErrCorrupt) {
		return saved, nil
	}
	if err == nil {
		_, err = binary.Decode(data, binary.LittleEndian, &saved)
	}
	return saved, err
}

// markCopiedDirectory must precede the opening of the WAL, which replaces segments. It blocks.
func (m *ReplicaManager) markCopiedDirectory() error {
	saved, loadErr := m.loadOrigin()
	origin, findErr := m.findOrigin()
	names, listErr := m.config.FS.List()
	isCopy, err := origin.isCopyOf(saved), errors.Join(loadErr, findErr, listErr)
	for _, name := range []string{restoreMarkerName, startRestoreMarkerName} {
		if err == nil && !isCopy && saved.IdentityBirth != 0 && slices.Contains(names, name) {
			isCopy, err = isRestoreMarkerRestored(m.config.FS, name)
		}
	}
	if m.restoreMarker.isCopy = isCopy; err != nil || !isCopy {
		return err
	}
	m.config.Logger.Warn("the data directory is a copy, so without a watermark it confirms no other disk until it has caught up")
	for _, shard := range listSiteShards(m.config.Cluster, m.config.Node) {
		if slices.Contains(names, getCheckpointName(shard)) {
			m.addMark(shard, recovery.MarkCopied)
		}
	}
	return m.saveMarks()
}

// beginRestoreMarker must follow replayLog. It blocks.
func (m *ReplicaManager) beginRestoreMarker() (err error) {
	if m.restoreMarker.isCopy = m.restoreMarker.isCopy && len(m.witness.records) > 0; m.restoreMarker.isCopy {
		m.markRecordsOutdated()
		return nil
	}
	if m.restoreMarker.isEnabled, err = m.saveOrigin(); m.restoreMarker.isEnabled {
		m.finishRestoreMarker(recreateCanaries(m.config.FS))
	}
	return err
}

// saveOriginOfCopy follows the WAL's first flush, which has saved that the copy's witness records are outdated.
func (m *ReplicaManager) saveOriginOfCopy() {
	m.restoreMarker.isWriting = true
	var restoreMarkerErr error
	m.config.Executor.Submit(func() error {
		_, err := m.saveOrigin()
		restoreMarkerErr = recreateCanaries(m.config.FS)
		return err
	}, func(err error) {
		m.setError(err)
		m.restoreMarker = restoreMarker{isEnabled: true}
		m.finishRestoreMarker(restoreMarkerErr)
	})
}

// saveOrigin blocks, and uses only Config.FS.
func (m *ReplicaManager) saveOrigin() (hasBirthTimes bool, err error) {
	saved, loadErr := m.loadOrigin()
	origin, findErr := m.findOrigin()
	if err := errors.Join(loadErr, findErr); err != nil || origin.IdentityBirth == 0 {
		return false, err
	}
	data, err := binary.Append(nil, binary.LittleEndian, origin)
	if err != nil || origin == saved {
		return true, err
	}
	return true, storage.WriteAtomicFile(m.config.FS, OriginFileName, data)
}
