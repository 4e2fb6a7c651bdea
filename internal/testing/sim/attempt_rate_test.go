package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// The shard never gets a unit of the pool, so it has no account. The reader starts after the first attempts.
func TestShardWithoutAccountReportsAttemptsOnSoldOutPool(t *testing.T) {
	scenario := newCheckout(t, 1)
	scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeID(0), 1))
	follower := &changeFollower{shard: scenario.selectRemoteMember()}
	for _, pool := range []string{"missing", showPool} {
		scenario.WaitForResponses(scenario.runArrivals(time.Second/200, 2*time.Second, func() *Call {
			return scenario.Submit(scenario.GetLeader(follower.shard), protocol.Request{Operation: protocol.OperationGrant, ID: scenario.MakeShardID(follower.shard), Pool: pool, Quantity: 1}, nil)
		})...)
	}
	scenario.readChanges(follower)
	figures := follower.pools[showPool]
	scenario.require(len(follower.pools) == 1 && figures.AttemptRate > 20 && !figures.HasFlag(protocol.PoolHasRecord),
		"pools=%+v, expected one row with an AttemptRate above 20 and no record", follower.pools)
	scenario.requireSettledFigures(follower, []string{showPool})
	scenario.require(follower.pools[showPool].AttemptRate == 0, "figures=%+v, expected AttemptRate=0", follower.pools[showPool])
}

// A row follows each batch at once, when a rate that decays within the second is at its peak.
func TestAttemptRateOfBatchesIsTheirMean(t *testing.T) {
	const batchSize, pollsPerSecond = 50, 40
	scenario := newCheckout(t, 1e6)
	follower := &changeFollower{shard: scenario.GetCluster().GetOrigin(showPool)}
	for batchIndex := range 8 {
		for range batchSize {
			scenario.submitAtHome(makeGrant(scenario.MakeShardID(follower.shard), 1), nil)
		}
		for end := scenario.GetTime() + time.Second; scenario.GetTime() < end; {
			scenario.RunFor(min(time.Second/pollsPerSecond, end-scenario.GetTime()))
			scenario.readChanges(follower)
			rate := follower.pools[showPool].AttemptRate
			scenario.require(batchIndex < 3 || rate > 0.7*batchSize && rate < 1.3*batchSize, "batchIndex=%d: rate=%v, expected about %d", batchIndex, rate, batchSize)
		}
	}
}

func TestChoiceCountsInTheRateOfThePoolThatGrantsIt(t *testing.T) {
	scenario := newCheckout(t, 1)
	scenario.createPoolAt(0, "back", 1e6)
	scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeID(0), 1))
	follower := &changeFollower{shard: scenario.GetCluster().GetOrigin(showPool)}
	scenario.WaitForResponses(scenario.runArrivals(time.Second/200, 4*time.Second, func() *Call {
		return scenario.submitAtHome(makeChoice(scenario.MakeShardID(follower.shard), 1, 1, showPool, "back"), nil)
	})...)
	scenario.readChanges(follower)
	soldOutRate, sellingRate := follower.pools[showPool].AttemptRate, follower.pools["back"].AttemptRate
	scenario.require(soldOutRate == 0 && sellingRate > 100, "soldOutRate=%v sellingRate=%v, expected 0 and about 200", soldOutRate, sellingRate)
}
