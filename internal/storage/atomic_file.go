package storage

import (
	"os"
	"slices"

	"github.com/escrowd/escrowd/internal/disk"
)

// temporarySuffix marks an incomplete file, which the next writer overwrites.
const temporarySuffix = ".tmp"

// WriteAtomicFile durably replaces name: after a crash it holds either its
// previous payload or this one. It blocks, so the event loop calls it through
// the Executor, one call at a time per name.
func WriteAtomicFile(fs disk.FS, name string, payload []byte) error {
	data := make([]byte, 0, fileHeaderSize+len(payload)+checksumSize)
	data = appendChecksum(append(append(data, encodeFileHeader(atomicFileMagic, formatVersion)...), payload...))
	return replaceFile(fs, name, name+temporarySuffix, data)
}

// ReadAtomicFile returns the payload of name, which is durable on return. Its
// errors include os.ErrNotExist, ErrCorrupt and ErrUnsupportedVersion.
func ReadAtomicFile(fs disk.FS, name string) ([]byte, error) {
	names, err := fs.List()
	if err != nil {
		return nil, err
	}
	if !slices.Contains(names, name) {
		return nil, &os.PathError{Op: "open", Path: name, Err: os.ErrNotExist}
	}
	// The writer may have been killed between its rename and its directory sync.
	if err := fs.SyncDirectory(); err != nil {
		return nil, err
	}
	data, err := readFile(fs, name)
	if err != nil {
		return nil, err
	}
	if _, err := decodeFileHeader(name, atomicFileMagic, data); err != nil {
		return nil, err
	}
	if len(data) < fileHeaderSize+checksumSize || !hasValidChecksum(data) {
		return nil, newCorruptionError(name, "checksum mismatch, size=%d", len(data))
	}
	return data[fileHeaderSize : len(data)-checksumSize], nil
}
