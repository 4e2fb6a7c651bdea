package shard

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/storage/recordlog"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

// deletionKey names the row that holds a testFilter.
const deletionKey = "deletion"

// testFilter makes three of every four writes up to its number obsolete.
type testFilter int

func (f testFilter) includesWrite(number int) bool { return number <= int(f) && number%4 != 0 }

// IsObsolete also holds for a record of no write, so that only the store can have kept a digest.
func (f testFilter) IsObsolete(key, _ []byte) bool {
	number, err := strconv.Atoi(strings.TrimPrefix(string(key), "id-"))
	return err != nil || f.includesWrite(number)
}

func (testFilter) TakeSummary() []byte          { return nil }
func (testFilter) IsSummaryCurrent([]byte) bool { return false }

type testRetention struct{}

func (testRetention) GetGeneration(rows *rowtable.Table) uint64 {
	value, _ := rows.Get(deletionKey)
	generation, _ := strconv.ParseUint(value, 10, 64)
	return generation
}

func (retention testRetention) NewFilter(rows *rowtable.Table) recordlog.Filter {
	return testFilter(retention.GetGeneration(rows))
}

// deleteWrites proposes a testFilter for the writes so far, at every leader.
func (s *testSite) deleteWrites() {
	for _, node := range s.nodes {
		node.runOnLoop(node.manager, func() {
			for _, leadership := range node.manager.GetLeaderships() {
				s.model.getShard(leadership.GetShard()).deleted = testFilter(s.model.writeCount)
				leadership.PutRow(deletionKey, strconv.AppendInt(nil, int64(s.model.writeCount), 10))
			}
		})
	}
}

func (s *testSite) waitForCompactions() {
	s.t.Helper()
	s.runFor(3 * tickInterval) // Followers learn of the deletion's commit.
	s.waitUntil(time.Minute, "no compaction is pending", func() bool {
		return !slices.ContainsFunc(s.nodes, func(node *testNode) bool {
			return node.manager != nil && node.manager.MeasureStorage().PendingCompactions > 0
		})
	})
}

// startCompactedSite returns a site whose record logs have compacted, sealed and active segments, of a size that differs
// between the nodes.
func startCompactedSite(t *testing.T, seed uint64) *testSite {
	s := newTestSite(t, seed, newTestCluster(3, 0, 3))
	for index, node := range s.nodes {
		s.tuning.RecordSegmentBytes = int64(10_000 + 1500*index)
		node.start()
	}
	s.runFor(3 * time.Second)
	s.deleteWrites()
	s.waitForCompactions()
	s.runFor(2 * time.Second)
	return s
}

// listSegments returns the segments of shard 0, in the order of their offsets.
func (n *testNode) listSegments() []string {
	return slices.DeleteFunc(n.listFiles(formatRecordsName(0, 0)+".0"), func(name string) bool { return strings.Count(name, ".") > 2 })
}
