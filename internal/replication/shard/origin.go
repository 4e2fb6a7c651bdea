package shard

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/storage"
)

// OriginFileName is the file that holds the fileOrigin as of the last start. Without it, a copy counts as the original.
const OriginFileName = "origin"

// fileOrigin tells a data directory from a copy of its files, which has the same bytes but other birth times. It cannot
// see a snapshot of the volume, and canary.go covers files that were overwritten in place. Each field is 0 if it is unknown.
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

func (h *Host) findOrigin() (origin fileOrigin, err error) {
	names, err := h.config.FS.List()
	if err != nil {
		return origin, err
	}
	for _, name := range names {
		if isSegment := strings.HasPrefix(name, "wal-") && strings.HasSuffix(name, ".log"); !isSegment && name != identityName {
			continue
		}
		switch times, err := h.config.FS.GetFileTimes(name); {
		case errors.Is(err, os.ErrNotExist): // The open WAL has recycled the segment.
		case err != nil:
			return origin, err
		case name == identityName:
			origin.IdentityBirth = times.Birth
		case times.Birth > times.Modification && times.Change >= times.Birth: // A clock that is set back lowers both.
			origin.SegmentBirth = max(origin.SegmentBirth, times.Birth)
		}
	}
	return origin, nil
}

// loadOrigin returns the zero value for a new directory, one of an earlier format, and a damaged file.
func (h *Host) loadOrigin() (saved fileOrigin, err error) {
	data, err := storage.ReadAtomicFile(h.config.FS, OriginFileName)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, storage.ErrCorrupt) {
		return saved, nil
	}
	if err == nil {
		_, err = binary.Decode(data, binary.LittleEndian, &saved)
	}
	return saved, err
}

// markCopiedDirectory must precede the opening of the WAL, which replaces segments. It blocks.
func (h *Host) markCopiedDirectory() error {
	saved, loadErr := h.loadOrigin()
	origin, findErr := h.findOrigin()
	names, listErr := h.config.FS.List()
	isOverwritten, canaryErr := h.isCanaryOverwritten()
	isCopy := origin.isCopyOf(saved) || (isOverwritten && saved.IdentityBirth != 0)
	if err := errors.Join(loadErr, findErr, listErr, canaryErr); err != nil || !isCopy {
		return err
	}
	h.config.Logger.Warn("the data directory is a copy, so without a watermark it confirms no other disk until it has caught up")
	for _, shard := range listSiteShards(h.config.Cluster, h.config.Node) {
		if slices.Contains(names, getCheckpointName(shard)) {
			h.addMark(shard, markCopied)
		}
	}
	return h.saveMarks()
}

// saveOrigin must follow markCopiedDirectory. It blocks.
func (h *Host) saveOrigin() error {
	saved, loadErr := h.loadOrigin()
	origin, findErr := h.findOrigin()
	if err := errors.Join(loadErr, findErr); err != nil || origin.IdentityBirth == 0 {
		return err
	}
	h.canary.isEnabled = true
	if h.finishCanary(recreateCanary(h.config.FS)); origin == saved {
		return nil
	}
	data, err := binary.Append(nil, binary.LittleEndian, origin)
	if err != nil {
		return err
	}
	return storage.WriteAtomicFile(h.config.FS, OriginFileName, data)
}
