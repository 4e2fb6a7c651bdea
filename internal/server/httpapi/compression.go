package httpapi

import (
	"bytes"
	"runtime"

	"github.com/klauspost/compress/gzip"
)

// compressors bounds the memory of concurrent compressions. An element is nil until its first use.
var compressors = func() chan *gzip.Writer {
	writers := make(chan *gzip.Writer, runtime.GOMAXPROCS(0))
	for range cap(writers) {
		writers <- nil
	}
	return writers
}()

// compressBody replaces fasthttp's function, which returns no bytes and no error while its queue is full.
func compressBody(plain []byte) []byte {
	writer := <-compressors
	if writer == nil {
		writer, _ = gzip.NewWriterLevel(nil, gzip.BestSpeed) // Fails only for an invalid level.
	}
	var compressed bytes.Buffer
	writer.Reset(&compressed)
	_, _ = writer.Write(plain) // A bytes.Buffer does not fail.
	_ = writer.Close()
	writer.Reset(nil)
	compressors <- writer
	return compressed.Bytes()
}
