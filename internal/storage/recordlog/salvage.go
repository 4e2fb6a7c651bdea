package recordlog

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// Replicas compact at different offsets, so one's file cannot supply a block of another's. Their offsets and checksums
// are equal, so their damaged copies can be combined by record.

const (
	// DonorSuffix is what an operator appends to the names of another replica's files. Anything may follow it.
	DonorSuffix     = storage.QuarantineInfix + "-donor"
	salvageReadSize = 1 << 20
)

// quarantinedSegmentPattern captures a segment's suffix, its start offset, and what quarantine has appended.
var quarantinedSegmentPattern = regexp.MustCompile(`^(` + segmentSuffixPattern + `)(` + regexp.QuoteMeta(storage.QuarantineInfix) + `.*)$`)

// boundary is the start of a record, and the checksum of the log before it.
type boundary struct {
	offset   int64
	checksum uint32
}

// salvageSource reads the intact records of a quarantined segment.
type salvageSource struct {
	content bufferedFile
	// next is the boundary at position.
	next     boundary
	position int64
	// buffer holds the content from position on.
	buffer []byte
}

// ContainsDonor reports whether any of fileNames is another replica's file of the store storeName.
func ContainsDonor(fileNames []string, storeName string) bool {
	return slices.ContainsFunc(fileNames, func(name string) bool {
		return strings.HasPrefix(name, storeName+".") && strings.Contains(name, DonorSuffix)
	})
}

// Salvage builds the store outputName, up to options.DurableLength, from the quarantined files of the store name. It has
// no effect unless they include a donor's. It blocks. A record that no file has intact is storage.ErrCorrupt.
func Salvage(fs disk.FS, name, outputName string, options Options) (err error) {
	fileNames, err := fs.List()
	if !ContainsDonor(fileNames, name) {
		return err
	}
	var sources []*salvageSource
	for _, fileName := range fileNames {
		if match := quarantinedSegmentPattern.FindStringSubmatch(strings.TrimPrefix(fileName, name)); match != nil {
			source, openErr := openSalvageSource(&recordFiles{fs: fs, name: name}, name+match[1], match[2], match[3])
			if source.content.file != nil {
				defer source.content.file.Close()
			}
			sources, err = append(sources, source), errors.Join(err, openErr)
		}
	}
	if err != nil {
		return err
	}
	executor := &disk.QueueExecutor{}
	output, err := Open(fs, executor, outputName, Options{HashKey: options.HashKey, SegmentSize: options.SegmentSize})
	if err != nil {
		return err
	}
	if err = combineSources(sources, output, executor, options.DurableLength); err == nil {
		output.Sync(func(syncErr error) { err = syncErr })
	}
	executor.Drain()
	if err = errors.Join(err, output.Close()); err != nil {
		return errors.Join(err, Remove(fs, outputName))
	}
	return nil
}

func openSalvageSource(files *recordFiles, segmentName, hexOffset, quarantineSuffix string) (*salvageSource, error) {
	source := &salvageSource{content: bufferedFile{files: files, name: segmentName + quarantineSuffix}}
	source.next.offset, _ = strconv.ParseInt(hexOffset, 16, 64) // The first segment's name has no offset.
	if err := source.content.open(segmentName + tailSuffix + quarantineSuffix); err != nil && !errors.Is(err, storage.ErrCorrupt) {
		return source, err
	}
	err := source.fillBuffer()
	if headerSize := len(files.encodeSegmentHeader(segmentName, 0)); len(source.buffer) >= headerSize {
		source.next.checksum = getLastChecksum(source.buffer[:headerSize])
		source.skipBytes(headerSize)
	}
	return source, err
}

// combineSources copies from each source up to its next damage. Once none continues output, it looks in each for the
// end of output, or for its last digest, which a compacted source still has.
func combineSources(sources []*salvageSource, output *Store, executor *disk.QueueExecutor, length int64) error {
	var digestEnd boundary
	var chunk []byte
	for searchedLength := int64(-1); output.GetLength() < length; {
		previousLength := output.GetLength()
		for _, source := range sources {
			for output.GetLength() < length {
				current, err := source.findRecord(output.GetLength())
				if current != nil {
					chunk = append(appendChunkHeader(chunk[:0], source.next.offset, source.next.checksum), current...)
					err = output.AppendRaw(chunk)
				}
				if err != nil && !errors.Is(err, ErrChunkMismatch) {
					return err
				} else if err != nil || current == nil {
					break
				}
				if executor.Drain(); !current.isGap() && !current.isData() {
					digestEnd = boundary{output.GetLength(), output.lastChecksum}
				}
			}
		}
		if output.GetLength() > previousLength {
			continue
		}
		if searchedLength == previousLength {
			return storage.NewCorruptionError(output.files.name, "no copy has an intact record at offset=%d of length=%d", previousLength, length)
		}
		searchedLength = previousLength
		for _, source := range sources {
			if err := errors.Join(source.skipDamage(digestEnd), source.skipDamage(boundary{previousLength, output.lastChecksum})); err != nil {
				return err
			}
		}
	}
	return nil
}

// fillBuffer provides at least a record and the checksum before it, up to the end of the file. It reads each block by
// itself, and an unreadable one as zeros.
func (s *salvageSource) fillBuffer() error {
	if len(s.buffer) >= storage.ChecksumSize+maxRecordSize {
		return nil
	}
	for start := s.position + int64(len(s.buffer)); start < s.content.getSize() && len(s.buffer) < salvageReadSize; start = s.position + int64(len(s.buffer)) {
		block := make([]byte, min(disk.BlockSize-start%disk.BlockSize, s.content.getSize()-start))
		if err := s.content.readAt(block, start); err != nil && !errors.Is(err, storage.ErrCorrupt) {
			return err
		}
		s.buffer = append(s.buffer, block...)
	}
	return nil
}

func (s *salvageSource) skipBytes(count int) {
	s.buffer, s.position = s.buffer[count:], s.position+int64(count)
}

// findRecord advances to the record or gap that includes offset. It returns nil if the file ends, or is damaged, before
// that one's end, or starts after it.
func (s *salvageSource) findRecord(offset int64) (record, error) {
	for s.next.offset <= offset {
		if err := s.fillBuffer(); err != nil {
			return nil, err
		}
		current := record(s.buffer[:scanRecords(s.buffer, s.next.checksum, func(record) bool { return false })])
		if len(current) == 0 {
			break
		}
		if s.next.offset+current.getLength() > offset {
			return current, nil
		}
		s.next = boundary{s.next.offset + current.getLength(), getLastChecksum(current)}
		s.skipBytes(len(current))
	}
	return nil, nil
}

// skipDamage advances to target if the rest of the file has its checksum, followed by a record that continues it.
func (s *salvageSource) skipDamage(target boundary) error {
	checksum := storage.ByteOrder.AppendUint32(nil, target.checksum)
	for candidate := *s; target.offset > s.next.offset && len(candidate.buffer) >= len(checksum); {
		index := bytes.Index(candidate.buffer, checksum)
		switch {
		case index < 0:
			candidate.skipBytes(len(candidate.buffer) - len(checksum) + 1)
		case index > 0 || scanRecords(candidate.buffer[len(checksum):], target.checksum, func(record) bool { return false }) == 0:
			candidate.skipBytes(max(index, 1))
		default:
			candidate.skipBytes(len(checksum))
			candidate.next = target
			*s = candidate
		}
		if err := candidate.fillBuffer(); err != nil {
			return err
		}
	}
	return nil
}
