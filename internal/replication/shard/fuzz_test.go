package shard

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

// startDownloadingSite returns a site in which node 0 leads shard 0, node 1 follows, and node 2 has begun to
// fetch a snapshot. It passes every envelope on the way there to record.
func startDownloadingSite(t testing.TB, seed uint64, record func(*envelope)) *testSite {
	s := newTestSite(t, seed, newTestCluster(3, 1, 3))
	s.isDropped = func(_, _ topology.NodeID, sent *envelope) bool {
		record(sent)
		return false
	}
	s.startAll()
	s.runFor(250 * time.Millisecond)
	s.nodes[2].restartWith(disk.NewMemoryFS())
	s.waitUntil(time.Second, "node 2 fetches a snapshot", func() bool { return s.nodes[2].manager.findReplica(0).download != nil })
	return s
}

// disableChecks leaves panics as the only failure: a well-formed but false message can violate the model.
func (s *testSite) disableChecks() {
	s.isDropped, s.model.t = nil, nonFailingTB{s.t}
	for _, shard := range s.model.shards {
		shard.t = s.model.t
	}
	for _, node := range s.nodes {
		node.mayFail = true
	}
}

// Unlike FuzzReceive, this reaches the states that several false messages in a row lead to.
func TestMutatedMessagesDoNotPanic(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		s := startDownloadingSite(t, seed, func(*envelope) {})
		s.disableChecks()
		s.mutationRate = 0.02
		for range 6 {
			s.runFor(400 * time.Millisecond)
			s.nodes[s.random.IntN(len(s.nodes))].restartWith(disk.NewMemoryFS())
		}
	})
}

func FuzzReceive(f *testing.F) {
	seeds := map[string][]byte{}
	s := startDownloadingSite(f, 1, func(sent *envelope) {
		if encoded := appendEncoding([]byte{wireVersion}, sent); sent.Shard == 0 {
			seeds[describeKind(sent)] = encoded
		}
	})
	s.runFor(100 * time.Millisecond)
	for _, kind := range slices.Sorted(maps.Keys(seeds)) {
		f.Add(seeds[kind])
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		s := startDownloadingSite(t, 1, func(*envelope) {})
		s.disableChecks()
		for _, receiver := range s.nodes {
			for _, sender := range s.nodes {
				receiver.runOnLoop(receiver.manager, func() { receiver.manager.Receive(s.now, sender.id, message) })
			}
		}
		s.runFor(500 * time.Millisecond)
	})
}

func describeKind(sent *envelope) string {
	switch {
	case sent.Raft != nil:
		return sent.Raft.Type.String()
	case sent.Chunk != nil && sent.Chunk.ImageIndex > 0:
		return "image chunk"
	case sent.Chunk != nil:
		return "record chunk"
	case sent.ChunkRequest != nil:
		return "chunk request"
	case sent.Witness != nil:
		return fmt.Sprint("witness, isResponse=", sent.Witness.IsResponse)
	case sent.PollResponse != nil:
		return "poll response"
	}
	return "poll request"
}

type nonFailingTB struct{ testing.TB }

func (nonFailingTB) Fatalf(string, ...any) {}

func FuzzRestoreState(f *testing.F) {
	f.Add(appendOperation(appendOperation(nil, operationPutRow, "key", []byte("value")), operationPutRecord, "id", nil))
	f.Fuzz(func(t *testing.T, rows []byte) {
		if restored, err := restoreState(&image{Rows: rows}, rankTestRow); err == nil && len(restored.rows.encode()) > len(rows) {
			t.Errorf("rows=%x grew when they were restored", rows)
		}
	})
}

func TestRowTableMatchesMap(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		table := newRowTable(rankTestRow)
		expected := map[string]string{}
		keys := rapid.StringMatching("[a-c]{0,2}")
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				key, value := keys.Draw(t, "key"), rapid.String().Draw(t, "value")
				table.Put([]byte(key), []byte(value))
				expected[key] = value
			},
			"remove": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				table.Delete(key)
				delete(expected, key)
			},
			"": func(t *rapid.T) {
				restored, err := restoreState(&image{Rows: table.encode()}, rankTestRow)
				actual, order := map[string]string{}, []string{}
				restored.rows.rangeSorted(func(key string, value []byte) { actual[key], order = string(value), append(order, key) })
				if err != nil || !maps.Equal(actual, expected) || !slices.IsSorted(order) {
					t.Fatalf("rows=%q order=%q err=%v, expected %q", actual, order, err, expected)
				}
			},
		})
	})
}
