package recordlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

const (
	// scanChunkSize is large enough for one read at a time to saturate a disk.
	scanChunkSize = 4 << 20
	// Chunks overlap by more than maxRecordSize, so each record is whole in one.
	scanStride = scanChunkSize - (maxRecordSize/disk.BlockSize+1)*disk.BlockSize
)

// recordLoader verifies a store's segments and builds its index.
type recordLoader struct {
	store *Store
	// names lists the files that no loaded segment uses.
	names []string
	index *indexLoader
	// position is the end of the last loaded record in its file.
	position         int64
	chunk, nextChunk []byte
}

// recoverLog loads the records up to DurableLength and drops the rest. It changes no file unless they are intact.
func (s *Store) recoverLog() error {
	names, err := s.files.listNames()
	if err != nil {
		return err
	}
	loader := recordLoader{store: s, names: names}
	if err := loader.loadSegments(); err != nil {
		return err
	}
	if s.active == nil || s.active.isSealed {
		s.startSegment(s.options.DurableLength)
	} else if err := s.active.content.truncate(loader.position); err != nil {
		return err
	}
	if err := loader.loadGeneration(); err != nil {
		return err
	}
	if len(loader.names) > 0 {
		// A compaction may have been killed between its rename and its directory sync.
		if err := s.files.fs.SyncDirectory(); err != nil {
			return err
		}
	}
	if err = s.files.removeFiles(loader.names); err == nil && s.active.content.file == nil {
		s.active.content.file, err = s.files.fs.OpenFile(s.active.content.name)
	}
	return err
}

// keepFiles takes names off the list of files to remove, and reports whether the first one exists.
func (l *recordLoader) keepFiles(names ...string) (found bool) {
	found = slices.Contains(l.names, names[0])
	l.names = slices.DeleteFunc(l.names, func(name string) bool { return slices.Contains(names, name) })
	return found
}

func (l *recordLoader) loadGeneration() error {
	s := l.store
	if s.options.DurableLength == 0 || !l.keepFiles(s.files.name+generationSuffix) {
		return nil
	}
	payload, err := storage.ReadAtomicFile(s.files.fs, s.files.name+generationSuffix)
	if err == nil {
		_, err = binary.Decode(payload, storage.ByteOrder, &s.compactedGeneration)
	}
	if errors.Is(err, storage.ErrCorrupt) {
		return nil // The last compaction is repeated.
	}
	return err
}

// inspectFiles returns their total size. It leaves other errors than a later version to loadSegment, because a tail
// file may hold the first block.
func (l *recordLoader) inspectFiles() (totalSize int64, err error) {
	for _, name := range l.names {
		err = errors.Join(err, storage.UseFile(l.store.files.fs, name, func(file disk.File) error {
			header := make([]byte, storage.FileHeaderSize)
			count, _ := file.ReadAt(header, 0)
			if _, err := storage.DecodeFileHeader(name, storage.RecordStoreMagic, header[:count]); errors.Is(err, storage.ErrUnsupportedVersion) {
				return err
			}
			size, err := file.GetSize()
			totalSize += size
			return err
		}))
	}
	return totalSize, err
}

func (l *recordLoader) loadSegments() error {
	s := l.store
	totalSize, err := l.inspectFiles()
	if err != nil {
		return err
	}
	l.index = newIndexLoader(min(totalSize, s.options.DurableLength))
	defer l.index.release()
	for offset := int64(0); offset < s.options.DurableLength; offset = s.GetLength() {
		if err := l.loadSegment(offset); err != nil {
			return err
		}
	}
	if expected := s.options.DurableChecksum; expected != nil && s.active != nil && s.GetLength() == s.options.DurableLength && *expected != s.lastChecksum {
		return storage.NewCorruptionError(s.files.name, "checksum=%08x at length=%d, expected %08x: it is another log", s.lastChecksum, s.GetLength(), *expected)
	}
	s.index = l.index.buildIndex(s.isSameKey)
	return nil
}

// loadSegment prefers the longest compacted segment that starts at startOffset to the files that it has replaced.
func (l *recordLoader) loadSegment(startOffset int64) error {
	s := l.store
	name, compactedEnd := s.files.getSegmentName(startOffset), s.files.findCompactedEnd(l.names, startOffset)
	if compactedEnd > 0 {
		name = s.files.getCompactedName(startOffset, compactedEnd)
	}
	segment := s.newSegment(name, startOffset)
	if !l.keepFiles(segment.listFileNames()...) || compactedEnd > s.options.DurableLength {
		// The previous segment may be truncated at the end of a record.
		return storage.NewCorruptionError(cmp.Or(s.active, segment).content.name, "no data at fileOffset=%d, and no file %q continues offset=%d toward DurableLength=%d",
			l.position, name, startOffset, s.options.DurableLength)
	}
	s.active, s.segments = segment, append(s.segments, segment)
	if err := segment.content.open(name + tailSuffix); err != nil {
		return err
	}
	if err := l.checkHeader(&segment.content); err != nil {
		return err
	}
	if err := l.scanSegment(segment); err != nil {
		return err
	}
	if segment.endOffset == startOffset || compactedEnd > 0 && segment.endOffset != compactedEnd {
		return newRecordError(name, l.position)
	}
	segment.isSealed = compactedEnd > 0 || segment.endOffset < s.options.DurableLength
	return nil
}

func (l *recordLoader) checkHeader(content *bufferedFile) error {
	header := l.store.files.encodeSegmentHeader(content.name, 0)
	if l.position = int64(len(header)); content.getSize() < l.position {
		return storage.NewCorruptionError(content.name, "no header at fileOffset=0, size=%d", content.getSize())
	}
	if err := content.readAt(header, 0); err != nil {
		return err
	}
	_, err := storage.DecodeFileHeader(content.name, storage.RecordStoreMagic, header)
	if err == nil && getLastChecksum(header) != l.store.lastChecksum {
		return storage.NewCorruptionError(content.name, "the header does not continue checksum=%08x", l.store.lastChecksum)
	}
	return err
}

// scanSegment reads each chunk while it verifies the previous one. It stops at DurableLength, or else at the end of
// the gap around it, which a snapshot transfer has fetched.
func (l *recordLoader) scanSegment(segment *recordSegment) error {
	s, content, durableLength := l.store, &segment.content, l.store.options.DurableLength
	directFile, err := s.files.fs.OpenDirectFile(content.name)
	if err != nil {
		return err
	}
	defer directFile.Close()
	l.chunk, err = readChunk(content, directFile, l.chunk, 0)
	for start := int64(0); err == nil && l.position < content.getSize(); start += scanStride {
		var reader sync.WaitGroup
		requiredPosition, isLastGap := content.getSize(), false
		if start+scanChunkSize < content.getSize() {
			requiredPosition = start + scanStride
			reader.Go(func() { l.nextChunk, err = readChunk(content, directFile, l.nextChunk, start+scanStride) })
		}
		scanRecords(l.chunk[l.position-start:], s.lastChecksum, func(current record) bool {
			if isLastGap = current.isGap(); current.isData() && !s.options.IsUnindexed {
				l.index.addEntry(s.hashRecordKey(current.getKey()), segment.endOffset)
			}
			segment.addRecord(l.position, current.getLength())
			l.position, s.lastChecksum = l.position+int64(len(current)), getLastChecksum(current)
			return segment.endOffset < durableLength
		})
		reader.Wait()
		switch {
		case segment.endOffset == durableLength || segment.endOffset > durableLength && isLastGap:
			return nil
		case segment.endOffset > durableLength || l.position < requiredPosition:
			return newRecordError(content.name, l.position)
		}
		l.chunk, l.nextChunk = l.nextChunk, l.chunk
	}
	return err
}

// readChunk uses the page cache only for a chunk that is in it, and for the last
// one: filling the cache costs more than the reads, and would evict pages in use.
func readChunk(content *bufferedFile, directFile disk.File, buffer []byte, start int64) ([]byte, error) {
	size := int(min(content.getSize()-start, scanChunkSize))
	if cap(buffer) < size {
		buffer = disk.AllocateBlocks(size)
	}
	if start+scanChunkSize > content.durableSize || disk.IsCached(content.file, start+scanChunkSize-1) {
		return buffer[:size], content.readAt(buffer[:size], start)
	}
	_, err := storage.ReadFileAt(directFile, buffer[:size], start)
	return buffer[:size], err
}
