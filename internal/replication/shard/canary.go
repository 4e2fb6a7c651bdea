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
	// canaryName is a file that holds its own birth time. It is created anew at each start, and every canaryInterval while
	// the WAL grows. A restore puts that content into another inode, whether it creates files or overwrites them.
	canaryName     = "canary"
	canaryInterval = time.Second
	canarySize     = 16
	// startCanaryName is created only at each start, and synced. A power loss can leave canaryName empty.
	startCanaryName = canaryName + ".start"
)

// canary is the state of the file canaryName.
type canary struct {
	// isEnabled is false on a file system without birth times.
	isEnabled, isWriting, hasFailed bool
	// isCopy is set while this file and OriginFileName must still show that the directory is a copy.
	isCopy bool
	// offset is the sharedLog's durable offset at the last creation, and nextCreation a ReplicaManager.clock value.
	offset       int
	nextCreation time.Duration
}

func encodeCanary(birth int64) [canarySize]byte {
	data := binary.LittleEndian.AppendUint64(nil, uint64(birth))
	return [canarySize]byte(binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data)))
}

// isCanaryRestored is false for a torn or empty file. The file must exist. It blocks.
func isCanaryRestored(fs disk.FS, name string) (bool, error) {
	file, err := fs.OpenFile(name)
	if err != nil {
		return false, err
	}
	var data [canarySize]byte
	_, readErr := io.ReadFull(io.NewSectionReader(file, 0, canarySize), data[:])
	times, err := fs.GetFileTimes(name)
	birth := int64(binary.LittleEndian.Uint64(data[:]))
	return readErr == nil && data == encodeCanary(birth) && times.Birth != 0 && times.Birth != birth, errors.Join(err, file.Close())
}

// recreateCanaries syncs the directory, so that no power loss brings a copy's canaries back.
func recreateCanaries(fs disk.FS) error {
	return errors.Join(recreateCanary(fs, canaryName), recreateCanary(fs, startCanaryName), fs.SyncDirectory())
}

func recreateCanary(fs disk.FS, name string) error {
	if err := fs.Remove(name); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	file, err := fs.OpenFile(name)
	if err != nil {
		return err
	}
	times, err := fs.GetFileTimes(name)
	if data := encodeCanary(times.Birth); times.Birth != 0 {
		_, err = file.WriteAt(data[:], 0)
	}
	if err == nil && name == startCanaryName {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// advanceCanary runs at each tick.
func (m *ReplicaManager) advanceCanary() {
	c, fs := &m.canary, m.config.FS
	if c.isWriting || c.offset == m.log.durableOffset || m.clock < c.nextCreation {
		return
	}
	if c.isCopy {
		m.saveOriginOfCopy()
	} else if c.isEnabled {
		c.isWriting, c.offset, c.nextCreation = true, m.log.durableOffset, m.clock+canaryInterval
		m.config.Executor.Submit(func() error { return recreateCanary(fs, canaryName) }, m.finishCanary)
	}
}

// finishCanary logs the first of consecutive errors. A lack of descriptors or inodes for this file must not stop the node.
func (m *ReplicaManager) finishCanary(err error) {
	if err != nil && !m.canary.hasFailed {
		m.config.Logger.Warn("cannot create the file that reveals a restore", "file", canaryName, "error", err)
	}
	m.canary.isWriting, m.canary.hasFailed = false, err != nil
}
