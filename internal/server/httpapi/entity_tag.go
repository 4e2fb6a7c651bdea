package httpapi

import (
	"bytes"
	"net/http"
	"strconv"

	"github.com/cespare/xxhash/v2"
	"github.com/valyala/fasthttp"
)

// hashBody identifies a response by its content, so that its ETag is the same at every node and proxy.
func hashBody(body []byte) uint64 { return xxhash.Sum64(body) }

// writeEntityTag sets the ETag, which is weak because it ignores compression. If the caller already has the body, it
// responds with 304 and reports true.
func (exchange *Exchange) writeEntityTag(hash uint64) (isUnmodified bool) {
	var buffer [20]byte
	tag := append(strconv.AppendUint(append(buffer[:0], `W/"`...), hash, 16), '"')
	exchange.http.Response.Header.SetBytesV(fasthttp.HeaderETag, tag)
	for _, header := range exchange.http.Request.Header.PeekAll(fasthttp.HeaderIfNoneMatch) {
		for element := range bytes.SplitSeq(header, []byte(",")) {
			if element = bytes.TrimSpace(element); string(element) == "*" || bytes.Equal(bytes.TrimPrefix(element, []byte("W/")), tag[len("W/"):]) {
				exchange.http.SetStatusCode(http.StatusNotModified)
				return true
			}
		}
	}
	return false
}
