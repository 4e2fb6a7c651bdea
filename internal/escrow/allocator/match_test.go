package allocator

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/release"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

const testPool = "show"

// singleShard is a cluster of one shard. It is its allocator's Log, which commits at once unless
// isStalled is set, and Network.
type singleShard struct {
	eventRetention time.Duration
	t              testing.TB
	allocator      *Allocator
	now            Time
	rows           *rowtable.Table
	records        map[string][]byte
	openBatchSize  int
	term           uint64
	batchCount     uint64
	isStalled      bool
	spaceLevel     protocol.SpaceLevel
	envelopes      []*protocol.Envelope
	callCount      uint64
	responseCounts map[protocol.Code]int
	lastResponse   protocol.Response
}

func (shard *singleShard) PutRow(key string, value []byte) {
	shard.rows.Put([]byte(key), value)
	shard.openBatchSize += len(key) + len(value)
}

func (shard *singleShard) DeleteRow(key string) {
	*shard.rows = *shard.rows.Clone() // A sweep deletes while it ranges, and a real log changes no row until the commit.
	shard.rows.Delete(key)
	shard.openBatchSize += len(key)
}

func (shard *singleShard) GetRows() *rowtable.Table                       { return shard.rows }
func (*singleShard) GetShard() topology.ShardID                           { return 0 }
func (shard *singleShard) GetTerm() uint64                                { return shard.term }
func (shard *singleShard) GetOpenBatchSize() int                          { return shard.openBatchSize }
func (shard *singleShard) GetSpaceLevel() protocol.SpaceLevel             { return shard.spaceLevel }
func (shard *singleShard) CanPropose() bool                               { return !shard.isStalled }
func (*singleShard) ConfirmDelivery(topology.ShardID, time.Duration) bool { return true }
func (*singleShard) GetLeaderTerm(topology.ShardID) uint64                { return 1 }
func (shard *singleShard) GetProposedCount() uint64                       { return shard.batchCount }
func (*singleShard) GetHeartbeatQuorumTime() (time.Duration, bool)        { return 0, false }
func (shard *singleShard) GetCommittedCount() uint64                      { return shard.batchCount }
func (*singleShard) IsReachable(topology.ShardID) bool                    { return true }
func (*singleShard) IsSuspected(topology.ShardID) bool                    { return false }
func (*singleShard) IsSpaceLow(topology.ShardID) bool                     { return false }
func (*singleShard) HasResponded(topology.ShardID) bool                   { return true }
func (*singleShard) FindServingShard(int) (topology.ShardID, bool)        { return 0, false }
func (*singleShard) ProbeShard(topology.ShardID)                          {}

func (shard *singleShard) Propose() {
	shard.openBatchSize = 0
	shard.batchCount++
}

func (shard *singleShard) PutRecord(key string, value []byte) {
	shard.records[key] = slices.Clone(value)
	shard.openBatchSize += len(key) + len(value)
}

func (shard *singleShard) GetRecord(key string) (value []byte, found bool, err error) {
	value, found = shard.records[key]
	return value, found, nil
}

func (shard *singleShard) Respond(_ topology.ShardID, _ Caller, response *protocol.Response) {
	if response == nil { // The router would repeat the call.
		return
	}
	shard.responseCounts[response.Code]++
	shard.lastResponse = *response
}

func (*singleShard) ReportParked(topology.ShardID, Caller, string) {}

func (shard *singleShard) SendEnvelope(envelope *protocol.Envelope) {
	shard.envelopes = append(shard.envelopes, new(*envelope))
}

func (shard *singleShard) execute(request protocol.Request) {
	shard.callCount++
	shard.allocator.Execute(shard.now, Caller{CallID: shard.callCount}, &request)
}

func (shard *singleShard) grantUnits(id string, quantity int64) {
	shard.execute(protocol.Request{Operation: protocol.OperationGrant, ID: id, Pool: testPool, Quantity: quantity})
}

func (shard *singleShard) runIterations(iterationCount int) {
	for range iterationCount {
		shard.now.Monotonic += time.Millisecond
		envelopes := shard.envelopes
		shard.envelopes = nil
		for _, envelope := range envelopes {
			if envelope.To == shard.allocator.shard {
				shard.allocator.Receive(shard.now, envelope)
			}
		}
		if err := shard.allocator.Advance(shard.now); err != nil {
			shard.t.Fatal(err)
		}
	}
}

// requestLease makes releases wait, as a busy member that never acknowledges.
func (shard *singleShard) requestLease(pool string) {
	request := protocol.LeaseRequest{Pool: pool, Shortage: protocol.Shortage{Rate: release.FrequentRequestRate}}
	shard.allocator.Receive(shard.now, &protocol.Envelope{From: 1, Term: 1, Incarnation: 1, LeaseRequests: []protocol.LeaseRequest{request}})
}

// burst is a number of releases and of grant requests that reach a sold-out pool in one iteration.
type burst struct {
	name string
	// freeUnits is what the pool has left. Each request needs more.
	freeUnits                        int64
	getReleaseUnits, getRequestUnits func(index int) int64
}

func repeatUnits(units ...int64) func(int) int64 {
	return func(index int) int64 { return units[index%len(units)] }
}

var bursts = []burst{
	{"equal", 0, repeatUnits(1), repeatUnits(1)},
	{"pairs", 0, repeatUnits(1), repeatUnits(2)},
	{"mixed", 0, repeatUnits(1, 2, 3, 4), repeatUnits(4, 2, 2, 1, 3, 2, 6)},
	{"distinct", 0, func(index int) int64 { return int64(1<<20 + index) }, func(index int) int64 { return int64(1<<20 + (index ^ 31)) }},
	{"slack", 1, repeatUnits(1), repeatUnits(2)},
}

func makeEmptyShard(t testing.TB) singleShard {
	return singleShard{t: t, rows: rowtable.New(ledger.RankRow), records: map[string][]byte{}, responseCounts: map[protocol.Code]int{}}
}

func newSingleShard(t testing.TB) *singleShard {
	shard := new(makeEmptyShard(t))
	shard.startLeader()
	shard.runIterations(1)
	return shard
}

// startLeader begins a term on the shard's rows and records.
func (shard *singleShard) startLeader() {
	shard.term++
	shard.envelopes = nil
	shard.startAllocator(&topology.Cluster{ReplicaCount: 1, Sites: []topology.Site{{Name: "fra", ShardCount: 1}}, EventRetention: shard.eventRetention}, shard)
}

// startAllocator takes shard itself as host, or a type that embeds it.
func (shard *singleShard) startAllocator(cluster *topology.Cluster, host interface {
	Log
	Network
}) {
	var err error
	if shard.allocator, err = New(shard.now, Config{
		Cluster: cluster, Log: host, Network: host, Random: rand.New(rand.NewPCG(uint64(host.GetShard()), shard.term)),
		Logger: slog.New(slog.DiscardHandler), Counters: &protocol.Counters{},
	}); err != nil {
		shard.t.Fatal(err)
	}
}

// measureBurst returns the time taken to park callCount releases and grant requests, and to match them.
func measureBurst(t testing.TB, burst burst, callCount int) (parkTime, matchTime time.Duration) {
	shard := newSingleShard(t)
	limit := burst.freeUnits
	for index := range callCount {
		limit += burst.getReleaseUnits(index)
	}
	shard.execute(protocol.Request{Operation: protocol.OperationCreatePool, Pool: testPool, Quantity: limit})
	for index := range callCount {
		shard.grantUnits(fmt.Sprint("grant-", index), burst.getReleaseUnits(index))
	}
	shard.requestLease(testPool)
	shard.runIterations(50)
	clear(shard.responseCounts)

	start := time.Now()
	for index := range callCount {
		shard.execute(protocol.Request{Operation: protocol.OperationRelease, ID: fmt.Sprint("grant-", index)})
		shard.grantUnits(fmt.Sprint("request-", index), burst.getRequestUnits(index))
	}
	parkTime = time.Since(start)
	if parkedCount := shard.allocator.calls.slots.calls.GetTotalCount(); parkedCount != 2*callCount {
		t.Fatalf("parkedCount=%d, expected %d", parkedCount, 2*callCount)
	}
	shard.runIterations(1)
	matchTime = time.Since(start) - parkTime
	if waitingCount := len(shard.allocator.pools.byName[testPool].decrements); waitingCount > callCount/4 {
		t.Fatalf("waitingCount=%d releases and responseCounts=%v after one iteration", waitingCount, shard.responseCounts)
	}
	return parkTime, matchTime
}

func BenchmarkMatch(b *testing.B) {
	for _, burst := range bursts {
		for _, callCount := range []int{32, 1024, 4000, 16000} {
			b.Run(fmt.Sprintf("%s/%d", burst.name, callCount), func(b *testing.B) {
				var totalTime time.Duration
				for b.Loop() {
					_, matchTime := measureBurst(b, burst, callCount)
					totalTime += matchTime
				}
				b.ReportMetric(float64(totalTime)/float64(b.N), "ns/op")
			})
		}
	}
}

// Parking is linear, so its time is a baseline that holds on any machine.
func TestMatchingTimeIsNearLinear(t *testing.T) {
	const callCount, maxRatio, runCount = maxParkedCalls/4 - 32, 10, 3
	for _, burst := range bursts {
		var parkTimes, matchTimes [runCount]time.Duration
		for run := range runCount {
			parkTimes[run], matchTimes[run] = measureBurst(t, burst, callCount)
		}
		if parkTime, matchTime := slices.Min(parkTimes[:]), slices.Min(matchTimes[:]); matchTime > maxRatio*parkTime {
			t.Errorf("burst=%s: matchTime=%v exceeds %d times parkTime=%v", burst.name, matchTime, maxRatio, parkTime)
		}
	}
}
