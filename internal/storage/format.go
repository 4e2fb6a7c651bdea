// Package storage implements a node's durable data structures: a write-ahead
// log, atomically replaced files and an indexed record log. docs/formats.md
// specifies their bytes. A power loss can garble every block of an unsynced write,
// so no write or truncation touches a block that holds the only copy of durable data.
//
// The package is deterministic given a disk.FS and a disk.Executor. Methods of
// WAL and RecordStore, and their callbacks, run on the caller's event loop. Only
// OpenRecordStore starts goroutines, which change no file and end before it returns.
package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"syscall"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

var (
	// ErrCorrupt reports that durable data is damaged or missing.
	ErrCorrupt = errors.New("corrupt data")
	// ErrUnsupportedVersion reports an intact file of another format version.
	ErrUnsupportedVersion = errors.New("unsupported format version")
	// ErrClosed reports use of a closed WAL or RecordStore.
	ErrClosed = errors.New("storage is closed")
)

const (
	// formatVersion 2 aligned WAL frames to blocks, and added the record log's tail file.
	formatVersion      = 2
	firstFormatVersion = 1
	checksumSize       = 4
	// The file header (magic, version, checksum) has the same layout in every
	// version, so that a damaged version field is not taken for a newer format.
	fileHeaderSize = 12

	walMagic         = "ESWL"
	atomicFileMagic  = "ESAF"
	recordStoreMagic = "ESRS"

	// maxBulkWriteSize bounds the background data written per fdatasync, and so
	// the time that a WAL flush can queue behind it on the device.
	maxBulkWriteSize = 256 << 10
)

var (
	byteOrder       = binary.LittleEndian
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// appendChecksum appends the checksum of data to it.
func appendChecksum(data []byte) []byte { return byteOrder.AppendUint32(data, computeChecksum(data)) }

// hasValidChecksum reports whether data ends with the checksum of the rest.
func hasValidChecksum(data []byte) bool {
	end := len(data) - checksumSize
	return end >= 0 && byteOrder.Uint32(data[end:]) == computeChecksum(data[:end])
}

func encodeFileHeader(magic string, version uint32) []byte {
	return appendChecksum(byteOrder.AppendUint32([]byte(magic), version))
}

// decodeFileHeader validates the header at the start of data, read from name.
func decodeFileHeader(name, magic string, data []byte) (version uint32, err error) {
	if len(data) < fileHeaderSize || !hasValidChecksum(data[:fileHeaderSize]) || string(data[:len(magic)]) != magic {
		return 0, newCorruptionError(name, "no valid %s header at fileOffset=0", magic)
	}
	if version = byteOrder.Uint32(data[len(magic):]); version < firstFormatVersion || version > formatVersion {
		return 0, fmt.Errorf("file %q: %w: version=%d, this build reads versions %d to %d",
			name, ErrUnsupportedVersion, version, firstFormatVersion, formatVersion)
	}
	return version, nil
}

func newCorruptionError(name, format string, arguments ...any) error {
	return fmt.Errorf("file %q: %w: %s", name, ErrCorrupt, fmt.Sprintf(format, arguments...))
}

// useFile opens name, calls use and closes the file.
func useFile(fs disk.FS, name string, use func(disk.File) error) error {
	file, err := fs.OpenFile(name)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

func readFile(fs disk.FS, name string) (data []byte, err error) {
	err = useFile(fs, name, func(file disk.File) error {
		size, err := file.GetSize()
		if err != nil {
			return err
		}
		data = make([]byte, size)
		_, err = readFileAt(file, data, 0)
		return err
	})
	return data, err
}

// readFileAt is ReadAt that reports an unreadable sector as ErrCorrupt. Direct reads can fail with the device's own
// errors: ENODATA for a medium error, and EILSEQ for a failed integrity check.
func readFileAt(file disk.File, buffer []byte, offset int64) (int, error) {
	count, err := file.ReadAt(buffer, offset)
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EILSEQ) || errors.Is(err, syscall.ENODATA) {
		err = fmt.Errorf("%w: fileOffset=%d: %w", ErrCorrupt, offset+int64(count), err)
	}
	return count, err
}

// writeBulk is disk.WriteAndSync for data whose latency is less important than the WAL's.
func writeBulk(file disk.File, data []byte, offset int64) error {
	for start := 0; start < len(data); start += maxBulkWriteSize {
		if err := disk.WriteAndSync(file, data[start:min(start+maxBulkWriteSize, len(data))], offset+int64(start)); err != nil {
			return err
		}
	}
	return nil
}

// replaceFile atomically and durably replaces name with a file that write fills and syncs.
func replaceFile(fs disk.FS, name, temporaryName string, write func(disk.File) error) error {
	err := useFile(fs, temporaryName, func(file disk.File) error {
		if err := file.Truncate(0); err != nil {
			return err
		}
		return write(file)
	})
	if err != nil {
		return err
	}
	return renameDurably(fs, temporaryName, name)
}

func renameDurably(fs disk.FS, oldName, newName string) error {
	if err := fs.Rename(oldName, newName); err != nil {
		return err
	}
	return fs.SyncDirectory()
}

func removeDurably(fs disk.FS, name string) error {
	if err := fs.Remove(name); err != nil {
		return err
	}
	return fs.SyncDirectory()
}
