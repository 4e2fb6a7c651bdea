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
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// originFileName is the file that holds the fileOrigin as of the last start.
const originFileName = "origin"

// ListOriginFiles returns the names of the files that reveal a copy. Without all of them, it counts as the original.
func ListOriginFiles() []string { return append([]string{originFileName}, restoreMarkerNames...) }

// fileOrigin tells a data directory from a copy of its files, which has the same bytes but other birth times. It sees
// a snapshot only in a new volume, and restoreMarker.go covers restores that keep the identity file's inode. Each field is 0 if it is unknown.
type fileOrigin struct {
	IdentityBirth int64
	// SegmentBirth is the latest of the WAL segments that were born after their last modification. Such a file is
	// a copy with its original's time, as from rsync, which leaves the unchanged identity file alone.
	SegmentBirth int64
	// The other fields are absent from the files of earlier releases, which ignore them.
	Volume             disk.VolumeID
	IdentityGeneration uint64
}

func (origin fileOrigin) isCopyOf(saved fileOrigin) bool {
	isKnown := origin.IdentityBirth != 0 && saved.IdentityBirth != 0
	return origin.Volume.DiffersFrom(saved.Volume) || areKnownAndDifferent(origin.IdentityGeneration, saved.IdentityGeneration) ||
		isKnown && (origin.IdentityBirth != saved.IdentityBirth || origin.SegmentBirth > saved.SegmentBirth)
}

// hasCanaries reports whether the file system tells inodes apart, without which no canary is written.
func (origin fileOrigin) hasCanaries() bool {
	return origin.IdentityBirth != 0 || origin.IdentityGeneration != 0
}

func (m *ReplicaManager) findOrigin() (origin fileOrigin, err error) {
	names, err := m.config.FS.List()
	if err != nil {
		return origin, err
	}
	origin.Volume = disk.GetVolumeID(m.config.FS)
	for _, name := range names {
		if isSegment := strings.HasPrefix(name, "wal-") && strings.HasSuffix(name, ".log"); !isSegment && name != identityName {
			continue
		}
		switch times, err := m.config.FS.GetFileTimes(name); {
		case errors.Is(err, os.ErrNotExist): // The open WAL has recycled the segment.
		case err != nil:
			return origin, err
		case name == identityName:
			origin.IdentityBirth, origin.IdentityGeneration = times.Birth, times.Generation
		// `cpio -a` truncates the modification time to seconds. A clock that is set back lowers the change time too.
		case time.Duration(times.Birth).Truncate(time.Second) > time.Duration(times.Modification) && times.Change >= times.Birth:
			origin.SegmentBirth = max(origin.SegmentBirth, times.Birth)
		}
	}
	return origin, nil
}

// loadOrigin returns the zero value for a new directory, one of an earlier format, and a damaged file.
func (m *ReplicaManager) loadOrigin() (saved fileOrigin, err error) {
	data, err := storage.ReadAtomicFile(m.config.FS, originFileName)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, storage.ErrCorrupt) {
		return saved, nil
	}
	if err == nil {
		_, err = binary.Decode(append(data, make([]byte, binary.Size(saved))...), binary.LittleEndian, &saved)
	}
	return saved, err
}

// markCopiedDirectory must precede the opening of the WAL, which replaces segments. It blocks.
func (m *ReplicaManager) markCopiedDirectory() error {
	saved, loadErr := m.loadOrigin()
	origin, findErr := m.findOrigin()
	names, listErr := m.config.FS.List()
	isCopy, hasCanary, err := origin.isCopyOf(saved), false, errors.Join(loadErr, findErr, listErr)
	for _, name := range restoreMarkerNames {
		if slices.Contains(names, name) {
			isRestored, walSequence, readErr := readRestoreMarker(m.config.FS, name)
			isCopy, hasCanary, err = isCopy || isRestored, true, errors.Join(err, readErr)
			m.restoreMarker.foundSequence = max(m.restoreMarker.foundSequence, walSequence)
		}
	}
	// The canaries are created before the origin, so only a restore removes both.
	if m.restoreMarker.isMissing = saved.hasCanaries() && !hasCanary; err != nil || !isCopy {
		return err
	}
	return m.markCopy()
}

// markRestoredLog follows the opening of the WAL. walVersion is the highest diskVersion of its records. It blocks.
func (m *ReplicaManager) markRestoredLog(walVersion byte) error {
	hasLostCanaries := m.restoreMarker.isMissing && walVersion >= firstRestoreMarkerVersion
	if m.restoreMarker.isCopy || !hasLostCanaries && m.log.wal.GetDurableSequence() >= m.restoreMarker.foundSequence {
		return nil
	}
	return m.markCopy()
}

func (m *ReplicaManager) markCopy() error {
	names, err := m.config.FS.List()
	if m.restoreMarker.isCopy = true; err != nil {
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
	var restoreMarkerErr error
	m.restoreMarker.isEnabled, restoreMarkerErr, err = m.saveOrigin(m.log.wal.GetDurableSequence())
	m.finishRestoreMarker(restoreMarkerErr)
	return err
}

// saveOriginOfCopy follows the WAL's first flush, which has saved that the copy's witness records are outdated.
func (m *ReplicaManager) saveOriginOfCopy() {
	m.restoreMarker.isWriting = true
	walSequence := m.log.wal.GetDurableSequence()
	var hasCanaries bool
	var restoreMarkerErr error
	m.config.Executor.Submit(func() (err error) {
		hasCanaries, restoreMarkerErr, err = m.saveOrigin(walSequence)
		return err
	}, func(err error) {
		m.setError(err)
		m.restoreMarker = restoreMarker{isEnabled: hasCanaries}
		m.finishRestoreMarker(restoreMarkerErr)
	})
}

// saveOrigin first creates the canaries. It blocks, and uses only Config.FS.
func (m *ReplicaManager) saveOrigin(walSequence uint64) (hasCanaries bool, restoreMarkerErr, err error) {
	saved, loadErr := m.loadOrigin()
	origin, findErr := m.findOrigin()
	if err := errors.Join(loadErr, findErr); err != nil {
		return false, nil, err
	}
	if hasCanaries = origin.hasCanaries(); hasCanaries {
		restoreMarkerErr = recreateCanaries(m.config.FS, walSequence)
	} else {
		volume := origin.Volume
		origin = saved // A later start may see birth times again.
		origin.Volume = volume
	}
	data, err := binary.Append(nil, binary.LittleEndian, origin)
	if err == nil && origin != saved {
		err = storage.WriteAtomicFile(m.config.FS, originFileName, data)
	}
	return hasCanaries, restoreMarkerErr, err
}
