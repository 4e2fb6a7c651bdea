package httpapi

import (
	"bytes"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/escrowd/escrowd/internal/server/poolview"
)

const (
	// listSharingTime is about as long as a table stays unchanged.
	listSharingTime = 100 * time.Millisecond
	// minCompressedSize is about one packet.
	minCompressedSize = 1200
	// maxUnsentListBytes bounds the distinct large lists that callers have yet to read.
	maxUnsentListBytes = 128 << 20
)

type listKey struct {
	prefix, cursor string
	limit          int
	selectsDeleted bool
	tableRevision  uint64
}

// listBody is the result of one pass over the table.
type listBody struct {
	page poolview.PoolPage
	*listContent
}

// listContent is an encoded list, which equal bodies share.
type listContent struct {
	plain   []byte
	hash    uint64
	getGzip func() []byte
	// readerCount is guarded by the writer's mutex.
	readerCount int
}

// PoolListWriter responds with the lists of a table. Concurrent callers with the same filter share the work, and callers
// with equal lists share the memory, whenever they called. It is safe for concurrent use.
type PoolListWriter struct {
	table          *poolview.Table
	maxUnsentBytes int

	mutex  sync.Mutex
	bodies map[listKey]func() *listBody
	// unsentContents is keyed by hash.
	unsentContents map[uint64]*listContent
	unsentBytes    int
}

// NewPoolListWriter returns a writer of the lists of table.
func NewPoolListWriter(table *poolview.Table) *PoolListWriter {
	return &PoolListWriter{table: table, maxUnsentBytes: maxUnsentListBytes, bodies: map[listKey]func() *listBody{}, unsentContents: map[uint64]*listContent{}}
}

// WriteList responds with the result of Table.VisitPools. It reports false instead if too many lists are in progress.
func (writer *PoolListWriter) WriteList(exchange *Exchange, filter poolview.PoolFilter, notBefore time.Time) bool {
	body, response := writer.getBody(filter, notBefore), &exchange.http.Response
	if body.page.IsOverloaded || !writer.acquireBody(body) {
		return false
	}
	defer exchange.RunAfterResponse(func() { writer.releaseBody(body) })
	if response.Header.Set(fasthttp.HeaderVary, fasthttp.HeaderAcceptEncoding); exchange.writeEntityTag(body.hash) {
		return true
	}
	response.Header.SetContentType(contentTypeJSON)
	if len(body.plain) >= minCompressedSize && exchange.acceptsGzip() {
		response.Header.SetContentEncoding("gzip")
		response.SetBodyRaw(body.getGzip())
	} else {
		response.SetBodyRaw(body.plain)
	}
	exchange.streamLargeBody()
	return true
}

func (writer *PoolListWriter) getBody(filter poolview.PoolFilter, notBefore time.Time) *listBody {
	if len(filter.Names) > 0 {
		return writer.makeBody(filter, notBefore)
	}
	key := listKey{filter.Prefix, filter.Cursor, filter.Limit, filter.SelectsDeleted, writer.table.GetRevision()}
	writer.mutex.Lock()
	getShared := writer.bodies[key]
	if getShared == nil {
		getShared = sync.OnceValue(func() *listBody { return writer.makeBody(filter, notBefore) })
		writer.bodies[key] = getShared
		time.AfterFunc(listSharingTime, func() {
			writer.mutex.Lock()
			defer writer.mutex.Unlock()
			delete(writer.bodies, key)
		})
	}
	writer.mutex.Unlock()
	if shared := getShared(); !shared.page.Complete || !shared.page.ReadAt.Before(notBefore) {
		return shared
	}
	return writer.makeBody(filter, notBefore) // The shared one was complete only for an earlier call.
}

func (writer *PoolListWriter) makeBody(filter poolview.PoolFilter, notBefore time.Time) *listBody {
	page, plain := encodePoolPage(writer.table, filter, notBefore)
	hash := hashBody(plain)
	writer.mutex.Lock()
	content := writer.unsentContents[hash]
	writer.mutex.Unlock()
	if content == nil || !bytes.Equal(content.plain, plain) {
		content = &listContent{plain: plain, hash: hash, getGzip: sync.OnceValue(func() []byte { return compressBody(plain) })}
	}
	return &listBody{page, content}
}

// acquireBody reports whether the caller may send body. If so, it must call releaseBody.
func (writer *PoolListWriter) acquireBody(body *listBody) bool {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if body.readerCount == 0 {
		if len(body.plain) > smallBodySize && writer.unsentBytes >= writer.maxUnsentBytes {
			return false
		}
		writer.unsentBytes += len(body.plain)
		writer.unsentContents[body.hash] = body.listContent
	}
	body.readerCount++
	return true
}

func (writer *PoolListWriter) releaseBody(body *listBody) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if body.readerCount--; body.readerCount == 0 {
		writer.unsentBytes -= len(body.plain)
		if writer.unsentContents[body.hash] == body.listContent {
			delete(writer.unsentContents, body.hash)
		}
	}
}
