package eventfeed

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/fakeclock"
)

// fakeShard has one record at each position, which is an event or a refusal.
type fakeShard struct {
	isEvent []bool
	latency time.Duration
	isDown  bool
	// recoveredAtMillis invalidates every position that has an earlier one.
	recoveredAtMillis int64
}

type fakeSite struct {
	mutex        sync.Mutex
	shards       []fakeShard
	requestCount int
}

func (site *fakeSite) change(edit func()) {
	site.mutex.Lock()
	defer site.mutex.Unlock()
	edit()
}

func (site *fakeSite) GetCluster() (cluster *topology.Cluster) {
	site.change(func() {
		cluster = &topology.Cluster{ID: "test", Sites: []topology.Site{{Name: "fra", ShardCount: len(site.shards)}}}
	})
	return cluster
}

func (site *fakeSite) Submit(requests []protocol.Request, responses []protocol.Response, completed chan<- int) {
	site.change(func() {
		for index, request := range requests {
			shard := &site.shards[request.Query.Shard]
			responses[index] = shard.readPage(request.Query)
			time.AfterFunc(shard.latency+time.Microsecond, func() { completed <- index })
			site.requestCount++
		}
	})
}

func (shard *fakeShard) readPage(query *protocol.Query) protocol.Response {
	const scanLength = 20
	if shard.isDown {
		return protocol.Response{Code: protocol.CodeHomeUnreachable}
	}
	if query.RecoveredAtMillis != 0 && query.RecoveredAtMillis < shard.recoveredAtMillis {
		return protocol.Response{Code: protocol.CodeInvalidRequest}
	}
	page, length := &protocol.EventPage{NextPosition: query.Position, RecoveredAtMillis: shard.recoveredAtMillis}, uint64(len(shard.isEvent))
	for count := 0; count < query.PageSize && page.NextPosition < min(length, query.Position+scanLength); page.NextPosition++ {
		if shard.isEvent[page.NextPosition] {
			event := protocol.Event{Position: page.NextPosition, TimeMillis: int64(page.NextPosition * 7 % 13)} // The clock jumps.
			page.Encoded, _ = event.MarshalMsg(page.Encoded)
			count++
		}
	}
	page.HasMore = page.NextPosition < length
	return protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{Events: page}}
}

func runWithSite(t *testing.T, shardCount int, run func(*testing.T, *fakeSite, *Feed)) {
	fakeclock.RunTest(t, func(t *testing.T) {
		site := &fakeSite{shards: make([]fakeShard, shardCount)}
		defer time.Sleep(time.Minute) // Lets late reads end.
		run(t, site, New(site, 0))
	})
}

func requirePage(t *testing.T, feed *Feed, query Query) Page {
	t.Helper()
	page, err := feed.ReadPage(query, nil)
	if err != nil || len(page.Events) > query.Limit {
		t.Fatalf("eventCount=%d with limit=%d, error=%v", len(page.Events), query.Limit, err)
	}
	return page
}

func TestCursorYieldsEachEventOnceThroughFailuresAndGrowth(t *testing.T) {
	for seed := range uint64(200) {
		runWithSite(t, 2, func(t *testing.T, site *fakeSite, feed *Feed) {
			random, received, cursor := rand.New(rand.NewPCG(seed, 0)), map[topology.ShardID][]uint64{}, ""
			feeds := []*Feed{feed, New(site, 0)}
			for step := range 100 {
				site.change(func() {
					if random.IntN(20) == 0 {
						site.shards = append(site.shards, fakeShard{})
					}
					shard := &site.shards[random.IntN(len(site.shards))]
					shard.isEvent = append(shard.isEvent, slices.Repeat([]bool{random.IntN(2) == 0}, random.IntN(50))...)
					shard.isDown, shard.latency = random.IntN(10) == 0, time.Duration(random.IntN(10)/9)*time.Second
				})
				query := Query{Cursor: cursor, Limit: 1 << random.IntN(9), WaitTime: time.Duration(random.IntN(2)) * time.Second}
				page := requirePage(t, feeds[random.IntN(2)], query)
				for _, event := range page.Events {
					received[event.Shard] = append(received[event.Shard], event.Position)
				}
				cursor = page.NextCursor
				for index, shard := range site.shards {
					var expected []uint64
					for position, isEvent := range shard.isEvent {
						if isEvent {
							expected = append(expected, uint64(position))
						}
					}
					actual := received[topology.ShardID(index)]
					if isAtEnd := page.Complete && len(page.Events) < query.Limit; !isAtEnd {
						expected = expected[:min(len(actual), len(expected))]
					}
					if !slices.Equal(actual, expected) {
						t.Fatalf("seed=%d step=%d shard=%d: positions=%v, expected %v", seed, step, index, actual, expected)
					}
				}
			}
		})
	}
}

func TestSlowShardDelaysOnlyItsOwnEvents(t *testing.T) {
	runWithSite(t, 2, func(t *testing.T, site *fakeSite, feed *Feed) {
		site.shards = []fakeShard{{isEvent: []bool{true}, latency: 3 * time.Second}, {isEvent: slices.Repeat([]bool{true}, 1000)}}
		startedAt, page := time.Now(), Page{}
		for range 100 {
			page = requirePage(t, feed, Query{Cursor: page.NextCursor, Limit: 10})
			if elapsed := time.Since(startedAt); len(page.Events) != 10 || page.Complete || elapsed > 2*localReadTimeout {
				t.Fatalf("page=%+v after elapsed=%v", page, elapsed)
			}
		}
		if page = requirePage(t, feed, Query{Cursor: page.NextCursor, Limit: 10, WaitTime: 4 * time.Second}); len(page.Events) != 1 {
			t.Fatalf("page=%+v, expected the slow shard's event", page)
		}
	})
}

func TestLongPollsShareTheirRequestsAndEndAtTheFirstEvent(t *testing.T) {
	const shardCount, pollCount, idleTime = 10, 50, 40 * time.Second
	runWithSite(t, shardCount, func(t *testing.T, site *fakeSite, feed *Feed) {
		var polls sync.WaitGroup
		for range pollCount {
			time.Sleep(7 * time.Millisecond)
			polls.Go(func() {
				if page, _ := feed.ReadPage(Query{Limit: 10, WaitTime: time.Minute}, nil); len(page.Events) != 1 || !page.Complete {
					t.Errorf("page=%+v, expected one event", page)
				}
			})
		}
		time.Sleep(time.Second)
		site.change(func() { site.requestCount = 0 })
		time.Sleep(idleTime)
		site.change(func() {
			if maxCount := shardCount * int(idleTime/maxPollInterval+1); site.requestCount > maxCount {
				t.Errorf("requestCount=%d exceeds %d", site.requestCount, maxCount)
			}
			site.shards[3].isEvent = []bool{true}
		})
		addedAt := time.Now()
		if polls.Wait(); time.Since(addedAt) > maxPollInterval+time.Millisecond {
			t.Errorf("the polls ended after delay=%v", time.Since(addedAt))
		}
	})
}

func TestCursorOf200FullShardsFitsInAURLAndDetectsDamage(t *testing.T) {
	positions := slices.Repeat([]shardPosition{{position: 1<<44 - 1}}, 200)
	cursor := formatCursor("fra", positions)
	if parsed, err := parseCursor("fra", cursor); len(cursor) > 1900 || !slices.Equal(parsed, positions) {
		t.Fatalf("length=%d, error=%v", len(cursor), err)
	}
	for _, invalid := range []string{formatCursor("iad", positions), cursor[:len(cursor)-4], cursor[:9] + "A" + cursor[10:], "0", "é"} {
		if _, err := parseCursor("fra", invalid); !errors.Is(err, ErrInvalidCursor) {
			t.Errorf("cursor=%.20q: error=%v", invalid, err)
		}
	}
}

func TestCursorKeepsTheRecoveryTimeOfEachShard(t *testing.T) {
	runWithSite(t, 2, func(t *testing.T, site *fakeSite, feed *Feed) {
		site.change(func() { site.shards[1] = fakeShard{isEvent: []bool{true, true, true}, recoveredAtMillis: 1 << 41} })
		cursors := []string{requirePage(t, feed, Query{Cursor: api.CursorNow, Limit: 1}).NextCursor, requirePage(t, feed, Query{Limit: 1}).NextCursor}
		site.change(func() { site.shards[1].isDown = true })
		cursors = append(cursors, requirePage(t, feed, Query{Cursor: cursors[1], Limit: 1}).NextCursor)
		site.change(func() { site.shards[1].isDown, site.shards[1].recoveredAtMillis = false, 1<<41+1 })
		for _, cursor := range cursors {
			if _, err := feed.ReadPage(Query{Cursor: cursor, Limit: 1}, nil); !errors.Is(err, ErrInvalidCursor) {
				t.Errorf("cursor=%q: error=%v, expected ErrInvalidCursor", cursor, err)
			}
		}
	})
}

func FuzzParseCursor(f *testing.F) {
	f.Add(formatCursor("fra", []shardPosition{{}, {position: 1 << 40}}))
	f.Add(formatCursor("fra", []shardPosition{{}, {17 << 52, 1 << 41}}))
	f.Fuzz(func(t *testing.T, cursor string) {
		if positions, err := parseCursor("fra", cursor); err == nil && cursor != "" && formatCursor("fra", positions) != cursor {
			t.Fatalf("cursor=%q is accepted as positions=%v", cursor, positions)
		}
	})
}
