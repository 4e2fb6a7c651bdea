package eventfeed

import (
	"sync/atomic"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// readRetention is how long a finished read stays available to other pages.
const readRetention = 2 * time.Second

type readKey struct {
	shard topology.ShardID
	start shardPosition
}

// shardRead is one request to one shard. Pages that continue from the same position share it, so any number of
// long polls costs as much as one, and a slow shard's response serves the next page if it misses its own.
type shardRead struct {
	readKey
	startedAt time.Time
	// isLate is set once a page has stopped waiting for the read.
	isLate atomic.Bool
	// done is closed once the fields below are set.
	done chan struct{}

	// code is not CodeOK if the feed cannot continue from next now.
	code    protocol.Code
	events  []protocol.Event
	next    shardPosition
	hasMore bool
}

func (read *shardRead) isDone() bool {
	select {
	case <-read.done:
		return true
	default:
		return false
	}
}

// startReads returns one read per shard. It shares those that are late, or have started after notBefore.
func (feed *Feed) startReads(shards []topology.ShardID, positions []shardPosition, limit int, notBefore time.Time) []*shardRead {
	var reads, added []*shardRead
	var requests []protocol.Request
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	for _, shard := range shards {
		key := readKey{shard, positions[shard.GetIndex()]}
		read := feed.reads[key]
		if read == nil || !read.isLate.Load() && !read.startedAt.After(notBefore) {
			read = &shardRead{readKey: key, startedAt: time.Now(), done: make(chan struct{}), next: key.start}
			feed.reads[key], added = read, append(added, read)
			query := &protocol.Query{Shard: shard, Position: key.start.position, RecoveredAtMillis: key.start.recoveredAtMillis, PageSize: limit}
			requests = append(requests, protocol.Request{Operation: protocol.OperationReadEvents, Query: query})
		}
		reads = append(reads, read)
	}
	if len(added) > 0 {
		go feed.runReads(added, requests)
	}
	return reads
}

func (feed *Feed) runReads(reads []*shardRead, requests []protocol.Request) {
	responses, completed := make([]protocol.Response, len(requests)), make(chan int, len(requests))
	feed.backend.Submit(requests, responses, completed)
	for range requests {
		index := <-completed
		go func() {
			read := reads[index]
			feed.decodeResponse(read, &responses[index])
			close(read.done)
			if len(read.events) > 0 && !read.isLate.Load() {
				feed.forgetRead(read)
			} else {
				time.AfterFunc(readRetention, func() { feed.forgetRead(read) })
			}
		}()
	}
}

func (feed *Feed) forgetRead(read *shardRead) {
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	if feed.reads[read.readKey] == read {
		delete(feed.reads, read.readKey)
	}
}

func (feed *Feed) decodeResponse(read *shardRead, response *protocol.Response) {
	if read.code = response.Code; read.code != protocol.CodeOK {
		return
	}
	feed.backend.RecordVersion(response.Report.MapVersion)
	page := response.Report.Events
	events, err := page.DecodeEvents()
	if err != nil {
		read.code = protocol.CodeHomeUnreachable
		return
	}
	read.events, read.next, read.hasMore = events[:0], shardPosition{page.NextPosition, page.RecoveredAtMillis}, page.HasMore
	for index, code := range feed.verifyEvents(events) {
		switch code {
		case protocol.CodeOK:
			read.events = append(read.events, events[index])
		case protocol.CodeGrantNotFound:
		default:
			read.code, read.next.position = protocol.CodeHomeUnreachable, events[index].Position
			return
		}
	}
}
