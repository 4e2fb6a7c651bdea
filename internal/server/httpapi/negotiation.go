package httpapi

import (
	"cmp"
	"crypto/tls"
	"io"
	"iter"
	"mime"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/escrowd/escrowd/internal/server/rawio"
)

// AcceptsLines reports whether the Accept headers prefer JSON Lines to JSON. The first wins a tie, and wildcards
// select neither.
func (exchange *Exchange) AcceptsLines() bool {
	bestType, bestQuality := contentTypeJSON, 0.0
	for mediaType, quality := range exchange.rangePreferences(fasthttp.HeaderAccept) {
		if (mediaType == contentTypeJSON || mediaType == ContentTypeJSONLines) && quality > bestQuality {
			bestType, bestQuality = mediaType, quality
		}
	}
	return bestType == ContentTypeJSONLines
}

func (exchange *Exchange) acceptsGzip() bool {
	for coding, quality := range exchange.rangePreferences(fasthttp.HeaderAcceptEncoding) {
		if coding == "gzip" {
			return quality > 0
		}
	}
	return false
}

// rangePreferences yields the elements of a header with their qualities. A malformed one has no value, or quality 0.
func (exchange *Exchange) rangePreferences(name string) iter.Seq2[string, float64] {
	return func(yield func(string, float64) bool) {
		for _, header := range exchange.http.Request.Header.PeekAll(name) {
			for element := range strings.SplitSeq(string(header), ",") {
				value, parameters, _ := mime.ParseMediaType(element)
				if quality, _ := strconv.ParseFloat(cmp.Or(parameters["q"], "1"), 64); !yield(value, quality) {
					return
				}
			}
		}
	}
}

// supportHTTP10 sends the streamed responses of handleRequest to HTTP/1.0 clients without chunks, which fasthttp
// cannot. The end of the connection then ends the body. A truncated batch lacks an index, and truncated JSON is invalid.
func supportHTTP10(handleRequest fasthttp.RequestHandler) fasthttp.RequestHandler {
	return func(request *fasthttp.RequestCtx) {
		handleRequest(request)
		response, conn := &request.Response, request.Conn()
		if !response.IsBodyStream() || request.Request.Header.IsHTTP11() || request.IsHead() {
			return
		}
		response.Header.Del(fasthttp.HeaderTransferEncoding)
		response.SetConnectionClose()
		_ = conn.SetWriteDeadline(time.Now().Add(writeTimeout)) // A failure shows in the write.
		if _, err := response.Header.WriteTo(conn); err == nil {
			_, _ = io.Copy(conn, response.BodyStream()) // The connection closes either way.
		}
		_ = response.CloseBodyStream() // lineStream.Close does not fail.
		request.HijackSetNoResponse(true)
		request.Hijack(func(net.Conn) {})
	}
}

func getSocket(conn net.Conn) *rawio.Conn {
	conn = unwrapConn(conn)
	if secured, isTLS := conn.(*tls.Conn); isTLS {
		conn = secured.NetConn()
	}
	return conn.(*rawio.Conn)
}
