package shard

import (
	"bytes"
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
	// the WAL grows. A restore puts that content into another inode, whether it creates files or overwrites them. It also holds the WAL's
	// sequence number, which reveals a restore that leaves this file alone. Without birth times, the inode's generation follows.
	restoreMarkerName      = "canary"
	restoreMarkerInterval  = time.Second
	restoreMarkerFieldSize = 16
	// startRestoreMarkerName is created only at each start, and synced. A power loss can leave restoreMarkerName empty.
	startRestoreMarkerName = restoreMarkerName + ".start"
	// firstRestoreMarkerVersion is the first diskVersion that has these files. Its predecessor has only originFileName.
	firstRestoreMarkerVersion = 5
)

var restoreMarkerNames = []string{restoreMarkerName, startRestoreMarkerName}

// restoreMarker is the state of the file restoreMarkerName.
type restoreMarker struct {
	// isEnabled is false on a file system without birth times and generations.
	isEnabled, isWriting, hasFailed bool
	// isCopy is set while this file and originFileName must still show that the directory is a copy.
	isCopy bool
	// isMissing means that the start found originFileName, but none of restoreMarkerNames.
	isMissing bool
	// offset is the sharedLog's durable offset at the last creation, and nextCreation a ReplicaManager.clock value.
	offset       int
	nextCreation time.Duration
	// foundSequence is the highest WAL sequence number in the canaries of the previous process.
	foundSequence uint64
}

// appendRestoreMarkerField appends value and its checksum.
func appendRestoreMarkerField(data []byte, value uint64) []byte {
	data = binary.LittleEndian.AppendUint64(data, value)
	return binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data[len(data)-8:]))
}

// readRestoreMarkerField returns 0 for a field that is torn or absent.
func readRestoreMarkerField(file disk.File, index int64) uint64 {
	var data [restoreMarkerFieldSize]byte
	_, err := io.ReadFull(io.NewSectionReader(file, index*restoreMarkerFieldSize, restoreMarkerFieldSize), data[:])
	if value := binary.LittleEndian.Uint64(data[:]); err == nil && bytes.Equal(data[:], appendRestoreMarkerField(nil, value)) {
		return value
	}
	return 0
}

// readRestoreMarker reports whether the file is a copy, and the WAL's durable sequence number at its creation. It must exist. It blocks.
func readRestoreMarker(fs disk.FS, name string) (isRestored bool, walSequence uint64, err error) {
	file, err := fs.OpenFile(name)
	if err != nil {
		return false, 0, err
	}
	birth, walSequence, generation := int64(readRestoreMarkerField(file, 0)), readRestoreMarkerField(file, 1), readRestoreMarkerField(file, 2)
	times, err := fs.GetFileTimes(name)
	return areKnownAndDifferent(birth, times.Birth) || areKnownAndDifferent(generation, times.Generation), walSequence, errors.Join(err, file.Close())
}

func areKnownAndDifferent[Number int64 | uint64](first, second Number) bool {
	return first != 0 && second != 0 && first != second
}

// recreateCanaries syncs the directory after each, so that no power loss brings a copy's canaries back, or removes both.
func recreateCanaries(fs disk.FS, walSequence uint64) error {
	for _, name := range restoreMarkerNames {
		if err := errors.Join(recreateRestoreMarker(fs, name, walSequence), fs.SyncDirectory()); err != nil {
			return err
		}
	}
	return nil
}

func recreateRestoreMarker(fs disk.FS, name string, walSequence uint64) error {
	if err := fs.Remove(name); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	file, err := fs.OpenFile(name)
	if err != nil {
		return err
	}
	times, err := fs.GetFileTimes(name)
	if times.Birth != 0 || times.Generation != 0 {
		data := appendRestoreMarkerField(appendRestoreMarkerField(nil, uint64(times.Birth)), walSequence)
		_, err = file.WriteAt(appendRestoreMarkerField(data, times.Generation), 0)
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
		walSequence := m.log.wal.GetDurableSequence()
		m.config.Executor.Submit(func() error { return recreateRestoreMarker(fs, restoreMarkerName, walSequence) }, m.finishRestoreMarker)
	}
}

// finishRestoreMarker logs the first of consecutive errors. A lack of descriptors or inodes for this file must not stop the node.
func (m *ReplicaManager) finishRestoreMarker(err error) {
	if err != nil && !m.restoreMarker.hasFailed {
		m.config.Logger.Warn("cannot create the file that reveals a restore", "file", restoreMarkerName, "error", err)
	}
	m.restoreMarker.isWriting, m.restoreMarker.hasFailed = false, err != nil
}
