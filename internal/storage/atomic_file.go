package storage

import (
	"bufio"
	"hash/crc32"
	"io"
	"iter"
	"os"
	"slices"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

// TemporarySuffix marks an incomplete file, which the next writer overwrites.
const TemporarySuffix = ".tmp"

// WriteAtomicFile durably replaces name: after a crash it holds either its
// previous payload or this one. It blocks, so the event loop calls it through
// the Executor, one call at a time per name.
func WriteAtomicFile(fs disk.FS, name string, payload []byte) error {
	return StreamAtomicFile(fs, name, slices.Values([][]byte{payload}))
}

// StreamAtomicFile is WriteAtomicFile for a payload that is the concatenation
// of parts. Copying a large payload as a whole cannot be preempted, so the
// garbage collector would stop every goroutine until it ends.
func StreamAtomicFile(fs disk.FS, name string, parts iter.Seq[[]byte]) error {
	return ReplaceFile(fs, name, name+TemporarySuffix, func(file disk.File) error {
		writer, checksum := bufio.NewWriterSize(&bulkWriter{file: file}, MaxBulkWriteSize), crc32.New(CastagnoliTable)
		checksummed := io.MultiWriter(writer, checksum)
		_, _ = checksummed.Write(EncodeFileHeader(AtomicFileMagic, FormatVersion)) // Flush returns the first error.
		for part := range parts {
			_, _ = checksummed.Write(part)
		}
		_, _ = writer.Write(ByteOrder.AppendUint32(nil, checksum.Sum32()))
		return writer.Flush()
	})
}

// bulkWriter writes a file sequentially with WriteBulk.
type bulkWriter struct {
	file   disk.File
	offset int64
}

func (w *bulkWriter) Write(data []byte) (int, error) {
	if err := WriteBulk(w.file, data, w.offset); err != nil {
		return 0, err
	}
	w.offset += int64(len(data))
	return len(data), nil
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
	data, err := ReadFile(fs, name)
	if err != nil {
		return nil, err
	}
	if _, err := DecodeFileHeader(name, AtomicFileMagic, data); err != nil {
		return nil, err
	}
	if len(data) < FileHeaderSize+ChecksumSize || !HasValidChecksum(data) {
		return nil, NewCorruptionError(name, "checksum mismatch, size=%d", len(data))
	}
	return data[FileHeaderSize : len(data)-ChecksumSize], nil
}
