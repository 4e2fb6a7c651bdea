package shard

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

func rankTestRow(_, _ string) rowtable.Rank { return rowtable.Rank{} }

func (t rowTable) encode() []byte {
	data, _, _ := t.encodePart(nil, "", math.MaxInt)
	return data
}

func TestStreamedCheckpointMatchesItsEncoding(t *testing.T) {
	// The sizes need each of MessagePack's three headers, and several parts and writes.
	for _, rowCount := range []int{0, 1, 100, 5000} {
		fs, rows := disk.NewMemoryFS(), newRowTable(rankTestRow)
		for index := range rowCount {
			rows.Put(fmt.Append(nil, "key-", index), make([]byte, index%300))
		}
		saved := &checkpoint{Identity: "identity", Image: image{RecordChecksum: 1}, Log: logRecord{Epoch: 7}}
		rowBytes, err := writeCheckpointFile(fs, saved, rows)
		if saved.Image.Rows = rows.encode(); err != nil || rowBytes != len(saved.Image.Rows) {
			t.Fatalf("rowCount=%d: rowBytes=%d err=%v, expected %d", rowCount, rowBytes, err, len(saved.Image.Rows))
		}
		actual, err := storage.ReadAtomicFile(fs, getCheckpointName(saved.Shard))
		if err != nil || !bytes.Equal(actual, encodeForDisk(nil, saved)) {
			t.Errorf("rowCount=%d: the payload of size=%d differs from the encoding, err=%v", rowCount, len(actual), err)
		}
	}
}
