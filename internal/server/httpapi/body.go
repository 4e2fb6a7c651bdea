package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/valyala/fasthttp"
)

const (
	maxBodySize = 1 << 20
	// smallBodySize is the size up to which a body is bounded by the connection limit alone.
	smallBodySize = 8 << 10
	// maxDiscardedBytes bounds what is read of a rejected request.
	maxDiscardedBytes = 16 << 20
	// chunkedContentLength is what fasthttp reports for a chunked body.
	chunkedContentLength = -1
)

var errBodyBudgetExhausted = fmt.Errorf("the bodies in progress exceed %d bytes", maxBufferedBytes)

// ReadBody reads the request body into exchange.body, or rejects the request and returns false.
func (front *Frontend) ReadBody(exchange *Exchange) bool {
	exchange.body.Reset()
	stream := exchange.http.RequestBodyStream()
	declaredSize := exchange.http.Request.Header.ContentLength() // Negative for a chunked body.
	if stream == nil || declaredSize == 0 {
		return true
	}
	if declaredSize > maxBodySize {
		front.Reject(exchange, problemTooLarge, fmt.Sprintf("Content-Length=%d exceeds %d bytes", declaredSize, maxBodySize))
		return false
	}
	err := exchange.readUpTo(stream, smallBodySize+1)
	if err == nil && exchange.body.Len() > smallBodySize {
		err = front.readLargeBody(exchange, stream, declaredSize)
	}
	switch {
	case errors.Is(err, errBodyBudgetExhausted):
		front.Reject(exchange, problemOverloaded, err.Error())
	case err != nil:
		front.handleReadError(exchange.http, err)
	case exchange.body.Len() > maxBodySize:
		front.Reject(exchange, problemTooLarge, fmt.Sprintf("body exceeds %d bytes", maxBodySize))
	case exchange.body.Len() < declaredSize: // fasthttp reports the end of the connection as the end of a large body.
		front.handleReadError(exchange.http, io.ErrUnexpectedEOF)
	default:
		return true
	}
	exchange.body = bytes.Buffer{} // The rest of the request may take until readTimeout to discard.
	front.releaseBody(exchange)
	return false
}

// readLargeBody reserves memory as the body arrives, and at most twice what has arrived.
func (front *Frontend) readLargeBody(exchange *Exchange, stream io.Reader, declaredSize int) (err error) {
	if declaredSize < 0 {
		declaredSize = maxBodySize
	}
	exchange.upload = &upload{conn: exchange.http.Conn()}
	for size := smallBodySize; err == nil && exchange.body.Len() > size && size < declaredSize; {
		size, err = min(2*size, declaredSize), errBodyBudgetExhausted
		if front.bodyBudget.growReservation(exchange.upload, size) {
			err = exchange.readUpTo(stream, size+1)
		}
	}
	if front.bodyBudget.finishUpload(exchange.upload) {
		front.shedCounts[shedSlowUpload].Add(1)
		exchange.http.SetConnectionClose()
		return fmt.Errorf("%w, and this one has been arriving for longest", errBodyBudgetExhausted)
	}
	if errors.Is(err, errBodyBudgetExhausted) {
		front.shedCounts[shedBodyMemory].Add(1)
	}
	return err
}

// readUpTo extends exchange.body until the stream ends or the body has size bytes.
func (exchange *Exchange) readUpTo(stream io.Reader, size int) error {
	exchange.bodyReader = io.LimitedReader{R: stream, N: int64(size - exchange.body.Len())}
	_, err := exchange.body.ReadFrom(&exchange.bodyReader)
	return err
}

func (front *Frontend) releaseBody(exchange *Exchange) {
	if exchange.upload != nil {
		front.bodyBudget.releaseReservation(exchange.upload)
		exchange.upload = nil
	}
}

// DiscardBody reads the rest of a rejected request. Closing a connection with unread data resets
// it, and the client would see that instead of the problem document.
func DiscardBody(request *fasthttp.RequestCtx) {
	if stream := request.RequestBodyStream(); stream != nil {
		if _, err := io.CopyN(io.Discard, stream, maxDiscardedBytes); !errors.Is(err, io.EOF) {
			closeAfterResponse(request)
		}
	}
}
