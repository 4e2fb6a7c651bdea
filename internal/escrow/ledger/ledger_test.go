package ledger

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

const poolName = "show"

type memoryStore struct {
	rows    *rowtable.Table
	records map[string][]byte
}

func newMemoryStore() *memoryStore { return &memoryStore{rowtable.New(RankRow), map[string][]byte{}} }

func (store *memoryStore) GetRows() *rowtable.Table        { return store.rows }
func (store *memoryStore) PutRow(key string, value []byte) { store.rows.Put([]byte(key), value) }
func (store *memoryStore) DeleteRow(key string)            { store.rows.Delete(key) }
func (store *memoryStore) PutRecord(key string, value []byte) {
	store.records[key] = bytes.Clone(value)
}

func (store *memoryStore) GetRecord(key string) ([]byte, bool, error) {
	value, found := store.records[key]
	return value, found, nil
}

func loadLedger(t rapid.TB, store Store) *Ledger {
	t.Helper()
	ledger, err := Load(store)
	if err != nil {
		t.Fatalf("load: %v", err)
	}
	return ledger
}

type announcement struct {
	from, to topology.ShardID
	totals   LinkRow
}

// TestStepsConserveUnits checks the invariant of spec/conservation.md on the real code, with every
// announcement deliverable at any later time, and a reload from rows at any step.
func TestStepsConserveUnits(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		const shardCount = 3
		var ledgers [shardCount]*Ledger
		for index := range ledgers {
			ledgers[index] = loadLedger(t, newMemoryStore())
			ledgers[index].AddPool(poolName, 0)
		}
		var announcements []announcement
		var grantIDs [shardCount][]string
		var limit, allocated, held int64
		drawShard := func(t *rapid.T) (topology.ShardID, *Pool) {
			shard := rapid.IntRange(0, shardCount-1).Draw(t, "shard")
			return topology.ShardID(shard), ledgers[shard].GetPool(poolName)
		}
		drawUnits := func(t *rapid.T, maxUnits int64) int64 {
			if maxUnits == 0 {
				t.Skip()
			}
			return rapid.Int64Range(1, maxUnits).Draw(t, "units")
		}
		drawGrant := func(t *rapid.T) (*Pool, string, Record) {
			shard, pool := drawShard(t)
			id := grantIDs[shard][drawUnits(t, int64(len(grantIDs[shard])))-1]
			record, _, _ := ledgers[shard].GetRecord(id)
			return pool, id, record
		}
		t.Repeat(map[string]func(*rapid.T){
			"adjust": func(t *rapid.T) {
				_, pool := drawShard(t)
				delta := rapid.Int64Range(-pool.GetFree(), 20).Draw(t, "delta")
				pool.AdjustLimit(delta)
				limit += delta
			},
			"grant": func(t *rapid.T) {
				shard, pool := drawShard(t)
				record := Record{Pool: poolName, Quantity: drawUnits(t, pool.GetFree()), ExpiresAtMillis: rapid.Int64Range(0, 1).Draw(t, "expiry")}
				grantIDs[shard] = append(grantIDs[shard], fmt.Sprint(len(grantIDs[shard])))
				pool.Grant(grantIDs[shard][len(grantIDs[shard])-1], &record)
				allocated += record.Quantity
				held += record.Quantity * record.ExpiresAtMillis
			},
			"release": func(t *rapid.T) {
				pool, id, record := drawGrant(t)
				units := drawUnits(t, record.Remaining)
				if allocated -= units; record.State == protocol.StateHeld {
					held -= units
				}
				pool.Release(id, &record, units, protocol.EventReleased, "")
			},
			"confirm": func(t *rapid.T) {
				if pool, id, record := drawGrant(t); record.State == protocol.StateHeld {
					held -= record.Remaining
					pool.ledger.Confirm(id, &record)
				}
			},
			"debit": func(t *rapid.T) {
				from, pool := drawShard(t)
				link := pool.OpenLink((from + topology.ShardID(drawUnits(t, shardCount-1))) % shardCount)
				link.Debit(drawUnits(t, pool.GetFree()))
				announcements = append(announcements, announcement{from, link.Peer, link.GetRow()})
			},
			"deliver": func(t *rapid.T) {
				message := announcements[drawUnits(t, int64(len(announcements)))-1]
				link := ledgers[message.to].GetPool(poolName).OpenLink(message.from)
				if _, err := link.Merge(message.totals.Sent, message.totals.Received); err != nil {
					t.Fatal(err)
				}
			},
			"reload": func(t *rapid.T) {
				shard, _ := drawShard(t)
				ledgers[shard].Flush()
				ledgers[shard] = loadLedger(t, ledgers[shard].store)
			},
			"": func(t *rapid.T) {
				var sum protocol.PoolCounters
				var inFlight int64
				for _, ledger := range ledgers {
					counters := ledger.GetPool(poolName).GetCounters(true)
					sum.Limit, sum.Allocated, sum.Held, sum.Free = sum.Limit+counters.Limit, sum.Allocated+counters.Allocated, sum.Held+counters.Held, sum.Free+counters.Free
					for _, link := range counters.Links {
						inFlight += int64(link.Sent - link.Received)
					}
				}
				if sum.Limit != limit || sum.Allocated != allocated || sum.Held != held || inFlight < 0 || sum.Free+inFlight+allocated != limit {
					t.Fatalf("sum=%+v inFlight=%d, expected limit=%d allocated=%d held=%d", sum, inFlight, limit, allocated, held)
				}
			},
		})
	})
}

func TestTransferTotalsWrapAround(t *testing.T) {
	sender, receiver := loadLedger(t, newMemoryStore()).AddPool(poolName, 0), loadLedger(t, newMemoryStore()).AddPool(poolName, 0)
	sender.AdjustLimit(protocol.MaxUnits)
	for range math.MaxUint64/protocol.MaxUnits*2 + 10 {
		link := sender.OpenLink(1)
		link.Debit(protocol.MaxUnits)
		credited, err := receiver.OpenLink(1).Merge(link.GetRow().Sent, link.GetRow().Received)
		if credited != protocol.MaxUnits || err != nil {
			t.Fatalf("credited=%d err=%v at totals=%+v", credited, err, link.GetRow())
		}
		sender, receiver = receiver, sender
	}
}

func TestMergeDetectsLostDebits(t *testing.T) {
	link := loadLedger(t, newMemoryStore()).AddPool(poolName, 0).OpenLink(1)
	if credited, err := link.Merge(5, 1); err == nil || credited != 0 {
		t.Fatalf("credited=%d err=%v, expected an error: the peer received a unit that was never sent", credited, err)
	}
}

func TestDebitBeyondFreePanics(t *testing.T) {
	pool := loadLedger(t, newMemoryStore()).AddPool(poolName, 0)
	pool.AdjustLimit(3)
	defer func() {
		if recover() == nil {
			t.Fatal("a grant of 4 from free=3 did not panic")
		}
	}()
	pool.Grant("id", &Record{Quantity: 4})
}

func TestLoadRejectsNewerFormat(t *testing.T) {
	store := newMemoryStore()
	value, _ := (&Identity{FormatVersion: formatVersion + 1}).MarshalMsg(nil)
	store.PutRow(identityRowPrefix, value)
	if _, err := Load(store); err == nil || !strings.Contains(err.Error(), fmt.Sprint("formatVersion=", formatVersion+1)) {
		t.Fatalf("err=%v, expected one that names the version", err)
	}
}

func TestLoadRejectsMalformedRows(t *testing.T) {
	for _, key := range []string{poolRowPrefix + poolName, linkRowPrefix, linkRowPrefix + encodePeer(1) + poolName, holdRowPrefix + "id", "?"} {
		store := newMemoryStore()
		store.PutRow(key, []byte{0xc1})
		if _, err := Load(store); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("key=%q", key)) {
			t.Errorf("err=%v, expected one that names key=%q", err, key)
		}
	}
}

type keyRecordingStore struct {
	*memoryStore
	putKeys []string
}

func (store *keyRecordingStore) PutRow(key string, value []byte) {
	store.putKeys = append(store.putKeys, key)
	store.memoryStore.PutRow(key, value)
}

func TestTransferWritesOnlyItsLink(t *testing.T) {
	store := &keyRecordingStore{memoryStore: newMemoryStore()}
	ledger := loadLedger(t, store)
	pool := ledger.AddPool(poolName, 10)
	pool.AdjustLimit(10)
	ledger.Flush()
	store.putKeys = nil
	link := pool.OpenLink(1)
	link.Debit(3)
	if ledger.Flush(); len(store.putKeys) != 1 || store.putKeys[0] != link.getRowKey() {
		t.Fatalf("putKeys=%q, expected only %q", store.putKeys, link.getRowKey())
	}
	if free := loadLedger(t, store).GetPool(poolName).GetFree(); free != 7 {
		t.Fatalf("the reloaded pool has free=%d, expected 7", free)
	}
}
