// Package logqueue keeps a log's reader, such as a hung collector or a frozen disk, from blocking the program.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxQueuedBytes holds about 5,000 records, beside those that are being written.
	maxQueuedBytes = 1 << 20
	// closeTimeout is how long a blocked output can delay an exit.
	closeTimeout = time.Second
)

// Writer queues records for an output. It drops whole records while its queue is full, and then logs their count.
type Writer struct {
	mutex        sync.Mutex
	hasChanged   *sync.Cond
	queue        []byte
	droppedCount int
	isClosed     bool
	done         chan struct{}
}

// NewWriter starts writing to output. The record that counts dropped records has the given attributes.
func NewWriter(output io.Writer, attributes ...any) *Writer {
	writer := &Writer{done: make(chan struct{})}
	writer.hasChanged = sync.NewCond(&writer.mutex)
	go writer.writeQueue(output, slog.New(slog.NewJSONHandler(output, nil)).With(attributes...))
	return writer
}

// Write queues one record, and never blocks or fails.
func (writer *Writer) Write(record []byte) (int, error) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if len(writer.queue) < maxQueuedBytes {
		writer.queue = append(writer.queue, record...)
	} else {
		writer.droppedCount++
	}
	writer.hasChanged.Signal()
	return len(record), nil
}

// Close waits for the queued records to be written, for at most closeTimeout.
func (writer *Writer) Close() {
	writer.mutex.Lock()
	writer.isClosed = true
	writer.hasChanged.Signal()
	writer.mutex.Unlock()
	select {
	case <-writer.done:
	case <-time.After(closeTimeout):
	}
}

func (writer *Writer) writeQueue(output io.Writer, logger *slog.Logger) {
	defer close(writer.done)
	for {
		records, droppedCount := writer.takeQueue()
		if len(records) == 0 {
			return
		}
		// One write per record keeps the lines of processes that share a pipe from interleaving.
		for record := range bytes.Lines(records) {
			_, _ = output.Write(record) // A failed log must not stop sales.
		}
		if droppedCount > 0 {
			logger.Error("log records were dropped, because standard error was blocked", "count", droppedCount)
		}
	}
}

// takeQueue waits for records. It returns none once the writer is closed and its queue is empty.
func (writer *Writer) takeQueue() (records []byte, droppedCount int) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	for len(writer.queue) == 0 && !writer.isClosed {
		writer.hasChanged.Wait()
	}
	records, droppedCount = writer.queue, writer.droppedCount
	writer.queue, writer.droppedCount = nil, 0
	return records, droppedCount
}
