package eventfeed

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
)

const cursorVersion = 1

// ErrInvalidCursor reports a cursor that no node has returned for this cluster and site.
var ErrInvalidCursor = errors.New("not a next_cursor of this cluster and site")

// formatCursor encodes a version, the position in each shard of a site by shard index, and a checksum that also covers
// scope, which names the cluster and the site.
func formatCursor(scope string, positions []uint64) string {
	data := []byte{cursorVersion}
	for _, position := range positions {
		data = binary.AppendUvarint(data, position)
	}
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(append([]byte(scope), data...))))
}

func parseCursor(scope, cursor string) (positions []uint64, err error) {
	if cursor == "" {
		return nil, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(cursor)
	if err != nil || len(data) <= crc32.Size {
		return nil, ErrInvalidCursor
	}
	for remainder := data[1 : len(data)-crc32.Size]; len(remainder) > 0; {
		position, size := binary.Uvarint(remainder)
		if size <= 0 {
			return nil, ErrInvalidCursor
		}
		positions, remainder = append(positions, position), remainder[size:]
	}
	if formatCursor(scope, positions) != cursor {
		return nil, ErrInvalidCursor
	}
	return positions, nil
}
