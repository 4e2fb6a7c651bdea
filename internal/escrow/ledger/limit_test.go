package ledger

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

// TestLimitReportsConverge starts from adjustments of format 1, and delivers reports in any order.
func TestLimitReportsConverge(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		const origin, member, createdLimit = 0, 1, 2000
		ledgers := [2]*Ledger{loadLedger(t, newMemoryStore()), loadLedger(t, newMemoryStore())}
		getPool := func(shard int) *Pool { return ledgers[shard].GetPool(poolName) }
		getLink := func(shard int) *Link { return getPool(shard).OpenLink(topology.ShardID(1 - shard)) }
		ledgers[origin].AddPool(poolName, createdLimit).AdjustLimit(createdLimit)
		ledgers[member].AddPool(poolName, createdLimit)
		getLink(origin).Debit(createdLimit / 2)
		if _, err := getLink(member).Merge(createdLimit/2, 0); err != nil {
			t.Fatal(err)
		}
		originDelta, countedDecreases := rapid.Int64Range(-2, 2).Draw(t, "originDelta"), rapid.Int64Range(0, 2).Draw(t, "countedDecreases")
		getPool(origin).AdjustLimit(originDelta)
		getPool(member).AdjustLimit(-countedDecreases)
		limit := createdLimit + originDelta - countedDecreases

		var reports [2][]protocol.LimitReport
		reloadShard := func(shard int) {
			ledgers[shard].Flush()
			ledgers[shard] = loadLedger(t, ledgers[shard].store)
			getPool(shard).UpgradeAdjustments(topology.ShardID(shard), origin)
		}
		deliverReport := func(from, age int) {
			reports[from] = append(reports[from], getLink(from).GetLimitReport())
			if err := getLink(1 - from).MergeLimitReport(&reports[from][max(0, len(reports[from])-1-age)]); err != nil {
				t.Fatal(err)
			}
		}
		reloadShard(origin)
		reloadShard(member)
		shards := rapid.IntRange(origin, member)
		t.Repeat(map[string]func(*rapid.T){
			"adjust at the origin": func(t *rapid.T) {
				delta := rapid.Int64Range(-getPool(origin).GetFree(), 20).Draw(t, "delta")
				getPool(origin).AdjustAtOrigin(delta)
				limit += delta
			},
			"decrease": func(t *rapid.T) {
				units := rapid.Int64Range(0, getPool(member).GetFree()).Draw(t, "units")
				getLink(member).DecreaseLimit(units)
				limit -= units
			},
			"deliver": func(t *rapid.T) { deliverReport(shards.Draw(t, "from"), rapid.IntRange(0, 5).Draw(t, "age")) },
			"reload":  func(t *rapid.T) { reloadShard(shards.Draw(t, "shard")) },
			"": func(t *rapid.T) {
				first, second := getPool(origin).GetCounters(false), getPool(member).GetCounters(false)
				if first.Limit+second.Limit != limit || first.Free+second.Free != limit || getPool(origin).GetKnownLimit() < limit ||
					-getPool(origin).GetCount()-getPool(member).GetCount() < limit {
					t.Fatalf("origin=%+v and member=%+v do not match limit=%d", first, second, limit)
				}
			},
		})

		for _, from := range []int{member, origin, member} {
			deliverReport(from, 0)
		}
		for shard := range ledgers {
			if known := getPool(shard).GetKnownLimit(); known != limit || !getLink(shard).IsLimitSettled() {
				t.Fatalf("shard=%d has knownLimit=%d and link=%+v, expected %d and a settled link", shard, known, getLink(shard).GetRow(), limit)
			}
		}
		if count := getPool(origin).GetCount() + getPool(member).GetCount(); count != -limit {
			t.Fatalf("count=%d, expected %d", count, -limit)
		}
	})
}

// TestKnownLimitCountsEachDecreaseOnce links two members to the origin and to each other, and reads any of them.
func TestKnownLimitCountsEachDecreaseOnce(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		const origin, createdLimit = 0, 3_000_000
		var ledgers [3]*Ledger
		getPool := func(shard topology.ShardID) *Pool { return ledgers[shard].GetPool(poolName) }
		for shard := range ledgers {
			ledgers[shard] = loadLedger(t, newMemoryStore())
			ledgers[shard].AddPool(poolName, createdLimit).AdjustLimit(createdLimit / 3)
		}
		// versions holds the sum of each shard's adjustments that the origin knew at each version.
		var adjustments [3]int64
		versions := map[uint64][3]int64{}
		shards := rapid.SampledFrom([]topology.ShardID{0, 1, 2})
		t.Repeat(map[string]func(*rapid.T){
			"adjust": func(t *rapid.T) {
				shard, units := shards.Draw(t, "shard"), rapid.Int64Range(1, 3).Draw(t, "units")
				if adjustments[shard] -= units; shard == origin {
					getPool(origin).AdjustAtOrigin(-units)
				} else {
					getPool(shard).OpenLink(origin).DecreaseLimit(units)
				}
			},
			"deliver": func(t *rapid.T) {
				from := shards.Draw(t, "from")
				to := (from + topology.ShardID(rapid.IntRange(1, 2).Draw(t, "offset"))) % 3
				if err := getPool(to).OpenLink(from).MergeLimitReport(new(getPool(from).OpenLink(to).GetLimitReport())); err != nil {
					t.Fatal(err)
				}
			},
			"reload": func(t *rapid.T) {
				shard := shards.Draw(t, "shard")
				ledgers[shard].Flush()
				ledgers[shard] = loadLedger(t, ledgers[shard].store)
			},
			"": func(t *rapid.T) {
				account := getPool(origin)
				versions[account.GetRow().LimitVersion] = [3]int64{adjustments[origin], -int64(account.GetTotals(1).DecreasesReceived), -int64(account.GetTotals(2).DecreasesReceived)}
				for _, responders := range [][]topology.ShardID{{0}, {1}, {2}, {0, 1}, {1, 2}, {2, 1}, {2, 0, 1}} {
					var known protocol.KnownLimit
					for _, shard := range responders {
						known = known.Merge(getPool(shard).DescribeLimit(shard))
					}
					visible := versions[known.Version]
					for _, shard := range responders {
						visible[shard] = adjustments[shard]
					}
					if expected := createdLimit + visible[0] + visible[1] + visible[2]; known.GetLimit() != expected {
						t.Fatalf("responders=%v have known=%+v and limit=%d, expected %d", responders, known, known.GetLimit(), expected)
					}
				}
			},
		})
	})
}
