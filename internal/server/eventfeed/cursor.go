package eventfeed

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
)

const (
	cursorVersion = 1
	// recoveredCursorVersion has each position's recoveredAtMillis too.
	recoveredCursorVersion = 2
)

// ErrInvalidCursor reports a cursor that no node has returned for this cluster and site, or one that a restore has invalidated.
var ErrInvalidCursor = errors.New("not a next_cursor of this cluster and site, or one of a lost recovery whose number a restore has reused: read the feed from its beginning")

// shardPosition has the NextPosition and the RecoveredAtMillis of a protocol.EventPage.
type shardPosition struct {
	position          uint64
	recoveredAtMillis int64
}

// formatCursor encodes a version, the position in each shard of a site by shard index, and a checksum that also covers
// scope, which names the cluster and the site.
func formatCursor(scope string, positions []shardPosition) string {
	data := []byte{cursorVersion}
	if slices.ContainsFunc(positions, func(current shardPosition) bool { return current.recoveredAtMillis != 0 }) {
		data[0] = recoveredCursorVersion
	}
	for _, current := range positions {
		if data = binary.AppendUvarint(data, current.position); data[0] == recoveredCursorVersion {
			data = binary.AppendVarint(data, current.recoveredAtMillis)
		}
	}
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(append([]byte(scope), data...))))
}

func parseCursor(scope, cursor string) (positions []shardPosition, err error) {
	if cursor == "" {
		return nil, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(cursor)
	if err != nil || len(data) <= crc32.Size {
		return nil, ErrInvalidCursor
	}
	for reader := bytes.NewReader(data[1 : len(data)-crc32.Size]); reader.Len() > 0; {
		var current shardPosition
		if current.position, err = binary.ReadUvarint(reader); err == nil && data[0] == recoveredCursorVersion {
			current.recoveredAtMillis, err = binary.ReadVarint(reader)
		}
		if err != nil {
			return nil, ErrInvalidCursor
		}
		positions = append(positions, current)
	}
	if formatCursor(scope, positions) != cursor {
		return nil, ErrInvalidCursor
	}
	return positions, nil
}
