package logqueue

import (
	"bufio"
	"encoding/json"
	"io"
	"log/slog"
	"testing"
)

func TestEveryRecordIsWrittenInOrderOrCounted(t *testing.T) {
	const recordCount = 50_000
	reader, output := io.Pipe()
	writer := NewWriter(output, "node", "fra-0")
	logger := slog.New(slog.NewJSONHandler(writer, nil)).With("node", "fra-0")
	for index := range recordCount { // Nothing reads the pipe yet.
		logger.Info("record", "index", index+1)
	}
	defer writer.Close()
	var writtenCount, droppedCount, lastIndex int
	for lines := bufio.NewScanner(reader); writtenCount+droppedCount < recordCount && lines.Scan(); {
		var record struct {
			Node         string
			Index, Count int
		}
		if err := json.Unmarshal(lines.Bytes(), &record); err != nil || record.Node != "fra-0" {
			t.Fatalf("line=%q error=%v, expected a record of node fra-0", lines.Text(), err)
		}
		if droppedCount += record.Count; record.Count == 0 {
			if record.Index <= lastIndex {
				t.Fatalf("index=%d follows index=%d", record.Index, lastIndex)
			}
			writtenCount, lastIndex = writtenCount+1, record.Index
		}
	}
	if droppedCount == 0 || writtenCount+droppedCount != recordCount {
		t.Errorf("writtenCount=%d droppedCount=%d, expected some drops and a sum of %d", writtenCount, droppedCount, recordCount)
	}
}
