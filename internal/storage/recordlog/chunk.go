package recordlog

import "github.com/escrowd/escrowd/internal/storage"

// GetChunkStart returns the offset of a chunk's first record. It verifies nothing, and chunk must have a whole header.
func GetChunkStart(chunk []byte) int64 { return int64(storage.ByteOrder.Uint64(chunk)) }

// GetChunkEnd returns the length and checksum of a log after AppendRaw of chunk. It verifies the chunk's own checksums.
func GetChunkEnd(chunk []byte) (length int64, checksum uint32, err error) {
	if len(chunk) <= chunkHeaderSize {
		return 0, 0, ErrChunkMismatch
	}
	length, checksum = int64(storage.ByteOrder.Uint64(chunk)), getLastChecksum(chunk[:chunkHeaderSize])
	if chunkHeaderSize+scanRecords(chunk[chunkHeaderSize:], checksum, func(current record) bool {
		length, checksum = length+current.getLength(), getLastChecksum(current)
		return true
	}) != len(chunk) {
		return 0, 0, ErrChunkMismatch
	}
	return length, checksum, nil
}

// CheckRaw returns the error that AppendRaw would, and changes nothing.
func (s *Store) CheckRaw(chunk []byte) error {
	_, err := s.checkChunk(chunk)
	return err
}

// AppendRawSuffix is AppendRaw for a valid chunk of which the log may already have some or all records.
func (s *Store) AppendRawSuffix(chunk []byte) error {
	offset, checksum, data := int64(storage.ByteOrder.Uint64(chunk)), getLastChecksum(chunk[:chunkHeaderSize]), chunk[chunkHeaderSize:]
	if offset == s.GetLength() {
		return s.AppendRaw(chunk)
	}
	for len(data) > 0 {
		current := record(data[:getRecordSize(data)])
		if offset+current.getLength() > s.GetLength() {
			return s.AppendRaw(append(appendChunkHeader(nil, offset, checksum), data...))
		}
		offset, checksum, data = offset+current.getLength(), getLastChecksum(current), data[len(current):]
	}
	return nil
}
