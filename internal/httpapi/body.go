package httpapi

import (
	"errors"
	"fmt"
	"io"

	"github.com/valyala/fasthttp"
)

const (
	maxBodySize = 1 << 20
	// smallBodySize is the size up to which a body is bounded by maxConnections alone.
	smallBodySize = 8 << 10
	// maxBufferedBytes bounds the sum of the larger bodies in progress.
	maxBufferedBytes = 32 << 20
	// maxDiscardedBytes bounds what is read of a rejected request.
	maxDiscardedBytes = 16 << 20
)

// readBody reads the request body into exchange.body, or rejects the request and returns false.
func (front *frontend) readBody(exchange *exchange) bool {
	exchange.body.Reset()
	stream := exchange.http.RequestBodyStream()
	declaredSize := exchange.http.Request.Header.ContentLength() // Negative for a chunked body.
	if stream == nil || declaredSize == 0 {
		return true
	}
	if declaredSize > maxBodySize {
		front.reject(exchange, problemTooLarge, fmt.Sprintf("Content-Length=%d exceeds %d bytes", declaredSize, maxBodySize))
		return false
	}
	if !front.readUpTo(exchange, stream, smallBodySize+1) {
		return false
	}
	if exchange.body.Len() <= smallBodySize {
		return true
	}
	if exchange.reservedBytes = int64(declaredSize); declaredSize < 0 {
		exchange.reservedBytes = maxBodySize
	}
	if front.bufferedBytes.Add(exchange.reservedBytes) > maxBufferedBytes {
		front.releaseBody(exchange)
		front.reject(exchange, problemOverloaded, fmt.Sprintf("the bodies in progress exceed %d bytes", maxBufferedBytes))
		return false
	}
	if !front.readUpTo(exchange, stream, maxBodySize+1) {
		return false
	}
	if exchange.body.Len() > maxBodySize {
		front.reject(exchange, problemTooLarge, fmt.Sprintf("body exceeds %d bytes", maxBodySize))
		return false
	}
	return true
}

// readUpTo extends exchange.body until the stream ends or the body has size bytes.
func (front *frontend) readUpTo(exchange *exchange, stream io.Reader, size int) bool {
	exchange.bodyReader = io.LimitedReader{R: stream, N: int64(size - exchange.body.Len())}
	_, err := exchange.body.ReadFrom(&exchange.bodyReader)
	if err != nil {
		front.handleReadError(exchange.http, err)
	}
	return err == nil
}

func (front *frontend) releaseBody(exchange *exchange) {
	if exchange.reservedBytes > 0 {
		front.bufferedBytes.Add(-exchange.reservedBytes)
		exchange.reservedBytes = 0
	}
}

// discardBody reads the rest of a rejected request. Closing a connection with unread data resets
// it, and the client would see that instead of the problem document.
func discardBody(request *fasthttp.RequestCtx) {
	if stream := request.RequestBodyStream(); stream != nil {
		if _, err := io.CopyN(io.Discard, stream, maxDiscardedBytes); !errors.Is(err, io.EOF) {
			request.SetConnectionClose()
		}
	}
}
