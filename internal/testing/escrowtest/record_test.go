//go:build unix

package escrowtest

import (
	"cmp"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/allocator"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

var (
	showStride   = flag.Uint("record-stride", 40, "BenchmarkRecordAllocators replays one show in this many")
	firstShow    = flag.Uint("record-first", 19, "first show of BenchmarkRecordAllocators")
	shardCount   = flag.Int("record-shards", 3, "shards per site of BenchmarkRecordAllocators")
	stepInterval = flag.Duration("record-step", 2*time.Millisecond, "time of an iteration, and of a message within a site. A long one models overload.")
)

const stepsPerCommit = 2

// BenchmarkRecordAllocators measures the CPU time of allocators and row tables alone: see journal/escrow-cpu.md. It replays a
// sample of the record on-sale's shows without Raft, disks or sockets. A change that keeps every decision keeps the digest.
func BenchmarkRecordAllocators(b *testing.B) {
	loaded, err := workload.Load("../../../workloads/record-burst.json")
	if err != nil {
		b.Fatal(err)
	}
	limits := loaded.ListLimits()
	isPoolIncluded := func(index uint32) bool {
		return uint(index)/uint(len(limits)/loaded.ShowCount)%*showStride == *firstShow
	}
	plan := loaded.MakeFilteredPlan(func(attempt workload.Attempt) bool { return isPoolIncluded(attempt.Pool) })
	cluster := newModelCluster(b, loaded)
	cluster.runUntil(2 * time.Second)
	for index, limit := range limits {
		if name := getPoolName(uint32(index)); isPoolIncluded(uint32(index)) {
			cluster.scheduleCall(cluster.now, cluster.GetOrigin(name), modelCall{request: protocol.Request{Operation: protocol.OperationCreatePool, Pool: name, Quantity: limit}})
		}
	}
	cluster.runUntil(6 * time.Second)
	for index := range plan.Attempts {
		cluster.scheduleAttempt(plan, &plan.Attempts[index])
	}
	cluster.responseCount = 0
	startCPUTime := getCPUTime()
	b.ReportAllocs()
	b.ResetTimer()
	pprof.Do(b.Context(), pprof.Labels("phase", "sale"), func(context.Context) { cluster.runUntil(cluster.now + loaded.Duration.GetDuration()) })
	b.ReportMetric(float64((getCPUTime()-startCPUTime).Nanoseconds())/float64(cluster.responseCount), "cpu-ns/response")
	b.Logf("responses=%d messages=%d rowWrites=%d digest=%x", cluster.responseCount, cluster.messageCount, cluster.rowWriteCount, cluster.digest)
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func getPoolName(index uint32) string { return fmt.Sprint("record-show-", index) }

type modelCall struct {
	request protocol.Request
	// confirmDelay is 0 unless a confirm follows the grant.
	confirmDelay time.Duration
}

type modelCluster struct {
	*topology.Cluster
	tb       testing.TB
	workload *workload.Workload
	shards   [][]*modelShard
	now      time.Duration
	calls    []modelCall

	responseCount, messageCount, rowWriteCount int
	// digest sums the hashes of each response's call, code and time.
	digest uint64
}

type stepInput struct {
	envelopes   []*protocol.Envelope
	callIndexes []int
}

type proposedBatch struct {
	commitAt time.Duration
	// data holds the key and the value of each of rows. A deletion has an empty value.
	data []byte
	rows []rowWrite
}

type rowWrite struct{ keyEnd, valueEnd int }

// modelShard is an allocator's Log and Network. Every replica applies a batch stepsPerCommit steps after its proposal.
type modelShard struct {
	*Shard
	cluster   *modelCluster
	allocator *allocator.Allocator
	// inputs is keyed by step.
	inputs   map[time.Duration]*stepInput
	replicas [3]*rowtable.Table
	records  map[string][]byte
	open     proposedBatch
	proposed []proposedBatch
	spare    []proposedBatch
}

func newModelCluster(tb testing.TB, loaded *workload.Workload) *modelCluster {
	cluster := &modelCluster{Cluster: &topology.Cluster{ReplicaCount: 3}, tb: tb, workload: loaded, shards: make([][]*modelShard, loaded.Cluster.SiteCount)}
	for siteIndex := range cluster.shards {
		cluster.Sites = append(cluster.Sites, topology.Site{Name: fmt.Sprint("site", siteIndex), ShardCount: *shardCount})
	}
	for _, id := range cluster.ListShards() {
		shard := &modelShard{Shard: &Shard{ID: id}, cluster: cluster, inputs: map[time.Duration]*stepInput{}, records: map[string][]byte{}}
		for index := range shard.replicas {
			shard.replicas[index] = rowtable.New(ledger.RankRow)
		}
		var err error
		if shard.allocator, err = allocator.New(allocator.Time{}, allocator.Config{
			Cluster: cluster.Cluster, Log: shard, Network: shard, Random: rand.New(rand.NewPCG(1, uint64(id))), Logger: slog.Default(), Counters: &protocol.Counters{},
		}); err != nil {
			tb.Fatal(err)
		}
		cluster.shards[id.GetSiteIndex()] = append(cluster.shards[id.GetSiteIndex()], shard)
	}
	return cluster
}

func (cluster *modelCluster) getInput(at time.Duration, id topology.ShardID) *stepInput {
	shard, step := cluster.shards[id.GetSiteIndex()][id.GetIndex()], at / *stepInterval + 1
	input := shard.inputs[step]
	if input == nil {
		input = &stepInput{}
		shard.inputs[step] = input
	}
	return input
}

func (cluster *modelCluster) scheduleCall(at time.Duration, id topology.ShardID, call modelCall) {
	input := cluster.getInput(at, id)
	input.callIndexes, cluster.calls = append(input.callIndexes, len(cluster.calls)), append(cluster.calls, call)
}

func (cluster *modelCluster) scheduleAttempt(plan *workload.Plan, attempt *workload.Attempt) {
	idPool, width := plan.SelectIDPool(attempt)
	call := modelCall{request: protocol.Request{
		Operation: protocol.OperationGrant, Pool: getPoolName(attempt.Pool), Quantity: attempt.Quantity, TTLMillis: attempt.TTL.Milliseconds(),
		ID: topology.FormatPoolID(cluster.Sites[attempt.Site].Name, getPoolName(idPool), width, fmt.Sprint(attempt.Sequence)),
	}}
	if attempt.IsCart() {
		cart := &protocol.Cart{}
		for index := range attempt.RangePools {
			cart.Items = append(cart.Items, protocol.Item{Pool: getPoolName(index), Quantity: attempt.Quantity})
		}
		slices.SortFunc(cart.Items, func(left, right protocol.Item) int { return strings.Compare(left.Pool, right.Pool) })
		call.request.Cart, call.request.Quantity = cart, 0
	}
	if attempt.FollowUp == workload.FollowUpConfirm {
		call.confirmDelay = attempt.FollowUpDelay
	}
	home, err := cluster.GetHomeShard(call.request.ID)
	if err != nil {
		cluster.tb.Fatal(err)
	}
	cluster.scheduleCall(cluster.now+attempt.Arrival, home, call)
}

func (cluster *modelCluster) runUntil(endAt time.Duration) {
	for cluster.now < endAt {
		cluster.now += *stepInterval
		for _, site := range cluster.shards {
			for _, shard := range site {
				shard.runIteration(allocator.Time{Monotonic: cluster.now, WallMillis: 1<<40 + cluster.now.Milliseconds()})
			}
		}
	}
}

func (shard *modelShard) runIteration(now allocator.Time) {
	for len(shard.proposed) > 0 && shard.proposed[0].commitAt <= now.Monotonic {
		batch := shard.proposed[0]
		for _, rows := range shard.replicas {
			batch.applyRows(rows)
		}
		shard.spare = append(shard.spare, proposedBatch{data: batch.data[:0], rows: batch.rows[:0]})
		shard.proposed = slices.Delete(shard.proposed, 0, 1)
		shard.committedBatch++
	}
	input := cmp.Or(shard.inputs[now.Monotonic / *stepInterval], &stepInput{})
	delete(shard.inputs, now.Monotonic / *stepInterval)
	for _, envelope := range input.envelopes {
		shard.allocator.Receive(now, envelope)
	}
	for _, index := range input.callIndexes {
		shard.allocator.Execute(now, allocator.Caller{CallID: uint64(index)}, &shard.cluster.calls[index].request)
	}
	if err := shard.allocator.Advance(now); err != nil {
		shard.cluster.tb.Fatal(err)
	}
}

func (batch *proposedBatch) applyRows(rows *rowtable.Table) {
	start := 0
	for _, row := range batch.rows {
		if key := batch.data[start:row.keyEnd]; row.valueEnd == row.keyEnd {
			rows.Delete(string(key))
		} else {
			rows.Put(key, batch.data[row.keyEnd:row.valueEnd])
		}
		start = row.valueEnd
	}
}

func (shard *modelShard) PutRow(key string, value []byte) {
	open := &shard.open
	open.data = append(append(open.data, key...), value...)
	open.rows = append(open.rows, rowWrite{len(open.data) - len(value), len(open.data)})
	shard.cluster.rowWriteCount++
}

func (shard *modelShard) Propose() {
	shard.open.commitAt = shard.cluster.now + stepsPerCommit**stepInterval
	shard.proposed, shard.open = append(shard.proposed, shard.open), proposedBatch{}
	if lastIndex := len(shard.spare) - 1; lastIndex >= 0 {
		shard.open, shard.spare = shard.spare[lastIndex], shard.spare[:lastIndex]
	}
}

func (shard *modelShard) PutRecord(key string, value []byte) {
	shard.records[key] = slices.Clone(value)
}

func (shard *modelShard) GetRecord(key string) (value []byte, found bool, err error) {
	value, found = shard.records[key]
	return value, found, nil
}

func (shard *modelShard) DeleteRow(key string)         { shard.PutRow(key, nil) }
func (shard *modelShard) GetRows() *rowtable.Table     { return shard.replicas[0] }
func (shard *modelShard) GetShard() topology.ShardID   { return shard.ID }
func (*modelShard) GetTerm() uint64                    { return 1 }
func (*modelShard) GetSpaceLevel() protocol.SpaceLevel { return protocol.SpaceSufficient }
func (shard *modelShard) GetOpenBatchSize() int        { return len(shard.open.data) }
func (*modelShard) CanPropose() bool                   { return true }
func (shard *modelShard) GetProposedCount() uint64 {
	return shard.committedBatch + uint64(len(shard.proposed))
}
func (shard *modelShard) GetCommittedCount() uint64                         { return shard.committedBatch }
func (*modelShard) GetHeartbeatQuorumTime() (time.Duration, bool)           { return 0, false }
func (*modelShard) ReportParked(topology.ShardID, allocator.Caller, string) {}

func (shard *modelShard) Respond(_ topology.ShardID, caller allocator.Caller, response *protocol.Response) {
	cluster, call := shard.cluster, &shard.cluster.calls[caller.CallID]
	cluster.responseCount++
	cluster.digest += xxhash.Sum64(binary.AppendUvarint([]byte(call.request.ID), uint64(cluster.now)+uint64(response.Code)))
	if response.Code == protocol.CodeOK && call.confirmDelay > 0 {
		cluster.scheduleCall(cluster.now+call.confirmDelay, shard.ID, modelCall{request: protocol.Request{Operation: protocol.OperationConfirm, ID: call.request.ID}})
	}
}

func (shard *modelShard) SendEnvelope(envelope *protocol.Envelope) {
	cluster, delay := shard.cluster, time.Duration(0)
	if from, to := shard.ID.GetSiteIndex(), envelope.To.GetSiteIndex(); from != to {
		delay = cluster.workload.Cluster.GetRoundTrip(from, to) / 2
	}
	input := cluster.getInput(cluster.now+delay, envelope.To)
	input.envelopes = append(input.envelopes, envelope)
	cluster.messageCount += envelope.CountItems()
}
