// Package storage has atomically replaced files, and the headers, checksums and errors that they share with packages
// wal and recordlog. docs/formats.md specifies their bytes. A power loss can garble every block of an unsynced write,
// so no write or truncation touches a block that holds the only copy of durable data.
package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"syscall"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

var (
	// ErrCorrupt reports that durable data is damaged or missing.
	ErrCorrupt = errors.New("corrupt data")
	// ErrUnsupportedVersion reports an intact file of another format version.
	ErrUnsupportedVersion = errors.New("unsupported format version")
	// ErrClosed reports use of a closed WAL or record log.
	ErrClosed = errors.New("storage is closed")
)

// The layout that all files share.
const (
	// FormatVersion 2 aligned WAL frames to blocks, and added the record log's tail file.
	FormatVersion      = 2
	FirstFormatVersion = 1
	ChecksumSize       = 4
	// The file header (magic, version, checksum) has the same layout in every
	// version, so that a damaged version field is not taken for a newer format.
	FileHeaderSize = 12

	WALMagic         = "ESWL"
	AtomicFileMagic  = "ESAF"
	RecordStoreMagic = "ESRS"

	// MaxBulkWriteSize bounds the background data written per fdatasync, and so
	// the time that a WAL flush can queue behind it on the device.
	MaxBulkWriteSize = 256 << 10
)

// The encodings of integers and checksums.
var (
	ByteOrder       = binary.LittleEndian
	CastagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, CastagnoliTable) }

// AppendChecksum appends the checksum of data to it.
func AppendChecksum(data []byte) []byte { return ByteOrder.AppendUint32(data, ComputeChecksum(data)) }

// HasValidChecksum reports whether data ends with the checksum of the rest.
func HasValidChecksum(data []byte) bool {
	end := len(data) - ChecksumSize
	return end >= 0 && ByteOrder.Uint32(data[end:]) == ComputeChecksum(data[:end])
}

// EncodeFileHeader returns the first FileHeaderSize bytes of a file.
func EncodeFileHeader(magic string, version uint32) []byte {
	return AppendChecksum(ByteOrder.AppendUint32([]byte(magic), version))
}

// DecodeFileHeader validates the header at the start of data, read from name.
func DecodeFileHeader(name, magic string, data []byte) (version uint32, err error) {
	if len(data) < FileHeaderSize || !HasValidChecksum(data[:FileHeaderSize]) || string(data[:len(magic)]) != magic {
		return 0, NewCorruptionError(name, "no valid %s header at fileOffset=0", magic)
	}
	if version = ByteOrder.Uint32(data[len(magic):]); version < FirstFormatVersion || version > FormatVersion {
		return 0, fmt.Errorf("file %q: %w: version=%d, this build reads versions %d to %d",
			name, ErrUnsupportedVersion, version, FirstFormatVersion, FormatVersion)
	}
	return version, nil
}

// NewCorruptionError returns an ErrCorrupt for the file name.
func NewCorruptionError(name, format string, arguments ...any) error {
	return fmt.Errorf("file %q: %w: %s", name, ErrCorrupt, fmt.Sprintf(format, arguments...))
}

// UseFile opens name, calls use and closes the file.
func UseFile(fs disk.FS, name string, use func(disk.File) error) error {
	file, err := fs.OpenFile(name)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

// ReadFile returns the whole content of name.
func ReadFile(fs disk.FS, name string) (data []byte, err error) {
	err = UseFile(fs, name, func(file disk.File) error {
		size, err := file.GetSize()
		if err != nil {
			return err
		}
		data = make([]byte, size)
		_, err = ReadFileAt(file, data, 0)
		return err
	})
	return data, err
}

// ReadFileAt is ReadAt that reports an unreadable sector as ErrCorrupt. Direct reads can fail with the device's own
// errors: ENODATA for a medium error, and EILSEQ for a failed integrity check.
func ReadFileAt(file disk.File, buffer []byte, offset int64) (int, error) {
	count, err := file.ReadAt(buffer, offset)
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EILSEQ) || errors.Is(err, syscall.ENODATA) {
		err = fmt.Errorf("%w: fileOffset=%d: %w", ErrCorrupt, offset+int64(count), err)
	}
	return count, err
}

// WriteBulk is disk.WriteAndSync for data whose latency is less important than the WAL's.
func WriteBulk(file disk.File, data []byte, offset int64) error {
	for start := 0; start < len(data); start += MaxBulkWriteSize {
		if err := disk.WriteAndSync(file, data[start:min(start+MaxBulkWriteSize, len(data))], offset+int64(start)); err != nil {
			return err
		}
	}
	return nil
}

// ReplaceFile atomically and durably replaces name with a file that write fills and syncs.
func ReplaceFile(fs disk.FS, name, temporaryName string, write func(disk.File) error) error {
	err := UseFile(fs, temporaryName, func(file disk.File) error {
		if err := file.Truncate(0); err != nil {
			return err
		}
		return write(file)
	})
	if errors.Is(err, syscall.ENOSPC) {
		_ = fs.Remove(temporaryName) // It would keep the disk full. If it remains, the next attempt truncates it.
	}
	if err != nil {
		return err
	}
	return RenameDurably(fs, temporaryName, name)
}

// RenameDurably renames a file and syncs the directory.
func RenameDurably(fs disk.FS, oldName, newName string) error {
	if err := fs.Rename(oldName, newName); err != nil {
		return err
	}
	return fs.SyncDirectory()
}

// RemoveDurably removes a file and syncs the directory.
func RemoveDurably(fs disk.FS, name string) error {
	if err := fs.Remove(name); err != nil {
		return err
	}
	return fs.SyncDirectory()
}

// IgnoreNotExist returns err unless it reports a missing file.
func IgnoreNotExist(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}
