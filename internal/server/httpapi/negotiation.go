package httpapi

import (
	"cmp"
	"crypto/tls"
	"io"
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
	for _, header := range exchange.http.Request.Header.PeekAll("Accept") {
		for element := range strings.SplitSeq(string(header), ",") {
			// A malformed element has no type, or quality 0.
			mediaType, parameters, _ := mime.ParseMediaType(element)
			quality, _ := strconv.ParseFloat(cmp.Or(parameters["q"], "1"), 64)
			if (mediaType == contentTypeJSON || mediaType == ContentTypeJSONLines) && quality > bestQuality {
				bestType, bestQuality = mediaType, quality
			}
		}
	}
	return bestType == ContentTypeJSONLines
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
	if secured, isTLS := conn.(*tls.Conn); isTLS {
		conn = secured.NetConn()
	}
	return conn.(*rawio.Conn)
}
