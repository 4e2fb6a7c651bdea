package shard

import (
	"errors"
	"os"
	"time"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

const (
	// canaryName is an empty file that is created anew at each start, and every canaryInterval while the WAL grows. It is
	// never written, so its birth and modification times differ only if a restore has overwritten it in place.
	canaryName     = "canary"
	canaryInterval = time.Second
	// canaryTolerance allows for a file system that takes the two times at different instants.
	canaryTolerance = canaryInterval / 2
)

// canary is the state of the file canaryName.
type canary struct {
	// isEnabled is false on a file system without birth times.
	isEnabled, isWriting, hasFailed bool
	// offset is the sharedLog's durable offset at the last creation, and nextCreation a Host.clock value.
	offset       int
	nextCreation time.Duration
}

// isCanaryOverwritten blocks.
func (h *Host) isCanaryOverwritten() (bool, error) {
	times, err := h.config.FS.GetFileTimes(canaryName)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return time.Duration(times.Modification-times.Birth).Abs() > canaryTolerance, err
}

// recreateCanary syncs nothing: after a power loss, the previous file or none exposes fewer restores, but accuses no disk.
func recreateCanary(fs disk.FS) error {
	if err := fs.Remove(canaryName); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	file, err := fs.OpenFile(canaryName)
	if err != nil {
		return err
	}
	return file.Close()
}

// advanceCanary runs at each tick.
func (h *Host) advanceCanary() {
	c, fs := &h.canary, h.config.FS
	if !c.isEnabled || c.isWriting || c.offset == h.log.durableOffset || h.clock < c.nextCreation {
		return
	}
	c.isWriting, c.offset, c.nextCreation = true, h.log.durableOffset, h.clock+canaryInterval
	h.config.Executor.Submit(func() error { return recreateCanary(fs) }, h.finishCanary)
}

// finishCanary logs the first of consecutive errors. A lack of descriptors or inodes for this file must not stop the node.
func (h *Host) finishCanary(err error) {
	if err != nil && !h.canary.hasFailed {
		h.config.Logger.Warn("cannot create the file that reveals a restore in place", "file", canaryName, "error", err)
	}
	h.canary.isWriting, h.canary.hasFailed = false, err != nil
}
