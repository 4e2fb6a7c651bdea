package core

import (
	"math"
	"runtime"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/testing/escrowtest"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

// recordReceiver is the Host and the log of a shard that has one waiting request, and gets arbitrary records.
type recordReceiver struct {
	Host
	*escrowtest.Shard
	core     *Core
	ledger   *ledger.Ledger
	pools    map[string]*Pool
	now      time.Duration
	sequence uint64
	isHalted bool
}

func newRecordReceiver(rank int) *recordReceiver {
	receiver := &recordReceiver{Shard: escrowtest.NewShard(escrowtest.GetShardID(1, rank), 100), pools: map[string]*Pool{}, now: time.Second}
	receiver.ledger, _ = ledger.Load(receiver.Shard) // Only a row can be invalid.
	receiver.core = New(0, Config{
		Cluster: receiver.Cluster, Shard: receiver.ID, Term: 1, Host: receiver, Log: receiver, Detector: receiver, Counters: &protocol.Counters{},
		Send: func(topology.ShardID, *protocol.StreamPacket) {}, SendPlacement: func(topology.ShardID, protocol.PlacementMessage) {},
	})
	receiver.core.SetTime(receiver.now, receiver.now.Milliseconds())
	pool := receiver.GetPool([]byte(escrowtest.PoolName))
	receiver.OpenAccount(pool, 100, nil)
	request := &Request{Items: []Item{{Pool: pool, Units: 3}}, ArrivedAt: receiver.now, IsSale: true}
	receiver.core.Decide(request)
	receiver.core.Enqueue(request)
	return receiver
}

func (*recordReceiver) IsFrozen() bool                        { return false }
func (*recordReceiver) ListLeaseHolders() []topology.ShardID  { return nil }
func (*recordReceiver) SetLeaseHolder(topology.ShardID, bool) {}
func (*recordReceiver) ReviewPool(*Pool)                      {}
func (receiver *recordReceiver) Halt(topology.ShardID, error) { receiver.isHalted = true }

func (receiver *recordReceiver) GetPool(name []byte) *Pool {
	if receiver.pools[string(name)] == nil {
		receiver.pools[string(name)] = receiver.core.NewPool(string(name), nil, nil)
	}
	return receiver.pools[string(name)]
}

func (receiver *recordReceiver) OpenAccount(pool *Pool, createdLimit int64, _ *protocol.Sale) {
	if receiver.ledger.GetPool(pool.GetName()) == nil {
		pool.SetAccount(receiver.ledger.AddPool(pool.GetName(), createdLimit))
	}
}

func (receiver *recordReceiver) CompleteRequest(request *Request, decision Decision) {
	if item := request.Items[0]; decision.Outcome == OutcomeGranted {
		receiver.ledger.GetPool(item.Pool.GetName()).Grant("id", &ledger.Record{Quantity: item.Units})
	}
}

// receiveRecords reports whether the shard continues. peerIndex selects the origin, the site's broker, or another shard of either site.
func (receiver *recordReceiver) receiveRecords(peerIndex uint8, records []byte) bool {
	peers := []topology.ShardID{escrowtest.GetShardID(0, 0), escrowtest.GetShardID(1, 0), escrowtest.GetShardID(1, 2), escrowtest.GetShardID(2, 0), escrowtest.GetShardID(2, 1)}
	peer := peers[int(peerIndex)%len(peers)]
	if peer == receiver.ID {
		return true
	}
	receiver.sequence++
	packet := &protocol.StreamPacket{
		ToTerm: 1, Sequence: receiver.sequence, IsComplete: true, RequestedAt: receiver.now, LeaseStart: receiver.now, LeaseDuration: time.Second, Records: records,
	}
	if err := receiver.core.Receive(peer, 1, packet); err != nil || receiver.isHalted {
		return false
	}
	for range 3 {
		receiver.core.Advance(false)
		receiver.core.Flush()
		receiver.Commit(receiver.now)
		receiver.now += 40 * time.Millisecond
		receiver.core.SetTime(receiver.now, receiver.now.Milliseconds())
	}
	return true
}

func drawExtremeRecord(t *rapid.T) []byte {
	drawUnits := func() int64 {
		return rapid.SampledFrom([]int64{0, 0, 0, 1, 6, 100, protocol.MaxUnits, -1, -protocol.MaxUnits, math.MaxInt64, math.MinInt64}).Draw(t, "units")
	}
	drawEnum := func() uint8 { return rapid.SampledFrom([]uint8{0, 1, 2, 3, math.MaxUint8}).Draw(t, "enum") }
	drawFlag := func() bool { return rapid.Bool().Draw(t, "flag") }
	record := protocol.LinkRecord{
		Pool:     []byte(rapid.SampledFrom([]string{escrowtest.PoolName, escrowtest.PoolName, "other", ""}).Draw(t, "pool")),
		Query:    protocol.LinkQuery{Units: drawUnits(), Scope: protocol.FloorScope(drawEnum()), Urgency: protocol.Urgency(drawEnum()), LacksAccount: drawFlag()},
		Demand:   protocol.LinkDemand{Total: uint64(drawUnits()), MinUnits: drawUnits(), Rank: drawUnits()},
		Prefetch: protocol.LinkPrefetch{Total: uint64(drawUnits()), FreeUnits: drawUnits(), RecentUnits: drawUnits()},
		Report: protocol.LinkReport{
			Scope: protocol.FloorScope(drawEnum()), HasFloor: drawFlag(), Floor: drawUnits(), AnsweredUnits: drawUnits(), IsExact: drawFlag(),
			Reach: protocol.Reach(drawEnum()), Balance: drawUnits(),
		},
		Totals:         protocol.LinkTotals{IsSet: drawFlag(), CreatedLimit: drawUnits(), Sent: uint64(drawUnits()), NeedsReceipt: drawFlag(), NeedsDetails: drawFlag()},
		NewDemandUnits: drawUnits(),
	}
	if drawFlag() {
		record.Details = &protocol.LinkDetails{Limit: protocol.LimitReport{Version: uint64(drawUnits()), Change: drawUnits(), DecreasesSent: uint64(drawUnits())}}
	}
	encoded, _ := record.MarshalMsg(nil)
	return encoded
}

func TestExtremeRecordsCauseNoPanic(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		receiver := newRecordReceiver(rapid.IntRange(0, 1).Draw(t, "rank"))
		for range 30 {
			if !receiver.receiveRecords(rapid.Uint8().Draw(t, "peerIndex"), drawExtremeRecord(t)) {
				break
			}
			if freeUnits := receiver.ledger.GetPool(escrowtest.PoolName).GetFree(); freeUnits < 0 {
				t.Fatalf("freeUnits=%d, expected at least 0", freeUnits)
			}
		}
	})
}

func FuzzReceiveRecords(f *testing.F) {
	// The generated decoder allocates a list from its declared length, up to 2^20 elements, and stops at the first that is cut short.
	const maxListBytes, maxExpansion = 128 << 20, 4 << 10
	for seed := range 8 {
		f.Add(uint8(seed), rapid.Custom(drawExtremeRecord).Example(seed))
	}
	f.Fuzz(func(t *testing.T, peerIndex uint8, records []byte) {
		receiver := newRecordReceiver(int(peerIndex >> 7))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		receiver.receiveRecords(peerIndex, records)
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > maxListBytes+maxExpansion*uint64(len(records)) {
			t.Errorf("recordBytes=%d took allocatedBytes=%d", len(records), allocatedBytes)
		}
	})
}
