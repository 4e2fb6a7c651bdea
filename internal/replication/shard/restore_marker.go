package shard

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

const (
	// restoreMarkerName is a file that holds its own birth time. It is created anew at each start, and every restoreMarkerInterval while
	// the WAL grows. A restore puts that content into another inode, whether it creates files or overwrites them.
	restoreMarkerName     = "canary"
	restoreMarkerInterval = time.Second
	restoreMarkerSize     = 16
	// startRestoreMarkerName is created only at each start, and synced. A power loss can leave restoreMarkerName empty.
	startRestoreMarkerName = restoreMarkerName + ".start"
)

// restoreMarker is the state of the file restoreMarkerName.
type restoreMarker struct {
	// isEnabled is false on a file system without birth times.
	isEnabled, isWriting, hasFailed bool
	// isCopy is set while this file and OriginFileName must still show that the directory is a copy.
	isCopy bool
	// offset is the sharedLog's durable offset at the last creation, and nextCreation a ReplicaManager.clock value.
	offset       int
	nextCreation time.Duration
}

func encodeRestoreMarker(birth int64) [restoreMarkerSize]byte {
	data := binary.LittleEndian.AppendUint64(nil, uint64(birth))
	return [restoreMarkerSize]byte(binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data)))
}

// isRestoreMarkerRestored is false for a torn or empty file. The file must exist. It blocks.
func isRestoreMarkerRestored(fs disk.FS, name string) (bool, error) {
	file, err := fs.OpenFile(name)
	if err != nil {
		return false, err
	}
	var data [restoreMarkerSize]byte
	_, readErr := io.ReadFull(io.NewSectionReader(file, 0, restoreMarkerSize), data[:])
	times, err := fs.GetFileTimes(name)
	birth := int64(binary.LittleEndian.Uint64(data[:]))
	return readErr == nil && data == encodeRestoreMarker(birth) && times.Birth != 0 && times.Birth != birth, errors.Join(err, file.Close())
}

// recreateCanaries syncs the directory, so that no power loss brings a copy's canaries back.
func recreateCanaries(fs disk.FS) error {
	return errors.Join(recreateRestoreMarker(fs, restoreMarkerName), recreateRestoreMarker(fs, startRestoreMarkerName), fs.SyncDirectory())
}

func recreateRestoreMarker(fs disk.FS, name string) error {
	if err := fs.Remove(name); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	file, err := fs.OpenFile(name)
	if err != nil {
		return err
	}
	times, err := fs.GetFileTimes(name)
	if data := encodeRestoreMarker(times.Birth); times.Birth != 0 {
		_, err = file.WriteAt(data[:], 0)
	}
	if err == nil && name == startRestoreMarkerName {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// advanceRestoreMarker runs at each tick.
func (m *ReplicaManager) advanceRestoreMarker() {
	c, fs := &m.restoreMarker, m.config.FS
	if c.isWriting || c.offset == m.log.durableOffset || m.clock < c.nextCreation {
		return
	}
	if c.isCopy {
		m.saveOriginOfCopy()
	} else if c.isEnabled {
		c.isWriting, c.offset, c.nextCreation = true, m.log.durableOffset, m.clock+restoreMarkerInterval
		m.config.Executor.Submit(func() error { return recreateRestoreMarker(fs, restoreMarkerName) }, m.finishRestoreMarker)
	}
}

// finishRestoreMarker logs the first of consecutive errors. A lack of descriptors or inodes for this file must not stop the node.
func (m *ReplicaManager) finishRestoreMarker(err error) {
	if err != nil && !m.restoreMarker.hasFailed {
		m.config.Logger.Warn("cannot create the file that reveals a restore", "file", restoreMarkerName, "error", err)
	}
	m.restoreMarker.isWriting, m.restoreMarker.hasFailed = false, err != nil
}
