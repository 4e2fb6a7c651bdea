// Package eventfeed merges the event feeds of a site's shards. A consumer's whole state is its cursor.
package eventfeed

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/poolview"
)

const (
	// After one of these timeouts, a page continues without a shard of the node's own site, or of another.
	localReadTimeout  = 250 * time.Millisecond
	remoteReadTimeout = time.Second
	// pageTimeout ends a page while its shards are still skipping refusals, which are no events.
	pageTimeout = 2 * time.Second
	// A long poll asks the shards again at doubling intervals, aligned to the clock so that concurrent ones coincide.
	minPollInterval = 25 * time.Millisecond
	maxPollInterval = 400 * time.Millisecond
)

// Feed is one node's access to the feeds of all sites. It is safe for concurrent use.
type Feed struct {
	backend      *poolview.MapTracker
	ownSiteIndex int

	mutex          sync.Mutex
	reads          map[readKey]*shardRead
	verifiedRaises map[raiseKey]protocol.Code
}

// Query selects a page.
type Query struct {
	SiteIndex int
	// Cursor is "" for the beginning, and api.CursorNow for the end.
	Cursor string
	Limit  int
	// WaitTime is the longest wait for a first event.
	WaitTime time.Duration
	// AdmitWait, unless it is nil, precedes each interval of the wait. If it returns false, the page ends without events.
	AdmitWait func() bool
	// IsHidden, unless it is nil, selects events that the page skips.
	IsHidden func(Event) bool
}

// Event is an event of one shard.
type Event struct {
	*protocol.Event
	Shard topology.ShardID
	// orderMillis is the latest time in the shard's page so far, which keeps its order if its clock went back.
	orderMillis int64
}

// Page is a part of a site's feed.
type Page struct {
	Events     []Event
	NextCursor string
	// Complete is set if every shard responded, and the page is full or reaches the end of each.
	Complete bool
}

// New returns a feed that sends nothing until it is read.
func New(backend poolview.Backend, ownSiteIndex int) *Feed {
	return &Feed{backend: poolview.NewMapTracker(backend, 0), ownSiteIndex: ownSiteIndex, reads: map[readKey]*shardRead{}, verifiedRaises: map[raiseKey]protocol.Code{}}
}

// ReadPage returns the events after the query's cursor, ErrInvalidCursor or ErrEndUnknown. Closing stop ends the wait early.
func (feed *Feed) ReadPage(query Query, stop <-chan struct{}) (Page, error) {
	cluster := feed.backend.Backend.GetCluster()
	scope := cluster.ID + "\x00" + cluster.Sites[query.SiteIndex].Name
	positions, err := parseCursor(scope, query.Cursor)
	builder := pageBuilder{feed: feed, query: query, positions: positions, notBefore: time.Now()}
	if query.Cursor == api.CursorNow {
		err = builder.seekEnd()
	}
	waitEnd := builder.notBefore.Add(query.WaitTime)
	for interval := minPollInterval; err == nil; interval = min(2*interval, maxPollInterval) {
		if err = builder.readSite(); err != nil || len(builder.Events) > 0 || time.Until(waitEnd) <= 0 {
			break
		}
		if query.AdmitWait != nil && !query.AdmitWait() {
			break
		}
		builder.notBefore = time.Now()
		select {
		case <-time.After(min(time.Until(time.Now().Add(interval).Truncate(interval)), time.Until(waitEnd))):
		case <-stop:
			waitEnd = time.Time{}
		}
	}
	builder.NextCursor = formatCursor(scope, builder.positions)
	return builder.Page, err
}

type pageBuilder struct {
	Page
	feed  *Feed
	query Query
	// positions can be longer than this node's list of shards, and a shard without one is read from its beginning.
	positions []shardPosition
	// notBefore is the time from which a read shows the end of its shard.
	notBefore time.Time
}

func (builder *pageBuilder) readSite() (err error) {
	isMapCurrent := builder.feed.backend.ReadAllShards(func(cluster *topology.Cluster) { err = cmp.Or(err, builder.readShards(builder.listShards(cluster))) })
	builder.Complete = builder.Complete && isMapCurrent
	return err
}

// readShards gives the shards equal parts of the page, and then gives what is left to those that have more.
func (builder *pageBuilder) readShards(shards []topology.ShardID) (err error) {
	builder.Complete = true
	for startedAt := time.Now(); err == nil && len(shards) > 0 && len(builder.Events) < builder.query.Limit; {
		if time.Since(startedAt) >= pageTimeout {
			builder.Complete = false
			break
		}
		limit := max(1, (builder.query.Limit-len(builder.Events))/len(shards))
		shards, err = builder.addReads(builder.waitForReads(builder.feed.startReads(shards, builder.positions, limit, builder.notBefore)))
	}
	return err
}

func (builder *pageBuilder) listShards(cluster *topology.Cluster) []topology.ShardID {
	siteIndex := builder.query.SiteIndex
	if siteIndex >= len(cluster.Sites) { // No report has named this added site yet.
		configured := builder.feed.backend.Backend.GetCluster()
		cluster = configured.LimitToMapVersion(configured.Sites[siteIndex].MapVersion)
	}
	shards := make([]topology.ShardID, cluster.Sites[siteIndex].ShardCount)
	for index := range shards {
		if shards[index] = topology.MakeShardID(siteIndex, index); index == len(builder.positions) {
			builder.positions = append(builder.positions, shardPosition{})
		}
	}
	return shards
}

// waitForReads returns those that end in time. The timeout counts from a read's start, so it delays only one page.
func (builder *pageBuilder) waitForReads(reads []*shardRead) []*shardRead {
	timeout := remoteReadTimeout
	if builder.query.SiteIndex == builder.feed.ownSiteIndex {
		timeout = localReadTimeout
	}
	return slices.DeleteFunc(reads, func(read *shardRead) bool {
		select {
		case <-read.done:
		case <-time.After(time.Until(read.startedAt.Add(timeout))):
		}
		if !read.isDone() {
			read.isLate.Store(true)
			builder.Complete = false
			return true
		}
		if read.isLate.Load() {
			builder.feed.forgetRead(read)
		}
		return false
	})
}

// addReads adds the oldest events that fit, and returns the shards that may have more.
func (builder *pageBuilder) addReads(reads []*shardRead) (unfinished []topology.ShardID, err error) {
	start := len(builder.Events)
	for _, read := range reads {
		var orderMillis int64
		for index := range read.events {
			orderMillis = max(orderMillis, read.events[index].TimeMillis)
			builder.Events = append(builder.Events, Event{&read.events[index], read.shard, orderMillis})
		}
		switch builder.positions[read.shard.GetIndex()] = read.next; {
		case read.code == protocol.CodeInvalidRequest:
			return nil, ErrInvalidCursor
		case read.code != protocol.CodeOK:
			builder.Complete = false
		case read.hasMore || read.startedAt.Before(builder.notBefore):
			unfinished = append(unfinished, read.shard)
		}
	}
	if builder.query.IsHidden != nil {
		builder.Events = builder.Events[:start+len(slices.DeleteFunc(builder.Events[start:], builder.query.IsHidden))]
	}
	slices.SortFunc(builder.Events[start:], func(a, b Event) int {
		return cmp.Or(cmp.Compare(a.orderMillis, b.orderMillis), cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Position, b.Position))
	})
	keptCount := min(len(builder.Events), builder.query.Limit)
	for _, omitted := range slices.Backward(builder.Events[keptCount:]) {
		builder.positions[omitted.Shard.GetIndex()].position = omitted.Position
	}
	builder.Events = builder.Events[:keptCount]
	return unfinished, nil
}
