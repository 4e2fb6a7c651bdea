package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/server/disaster"
)

func TestRecoveryIsRecordedOnlyWithEnoughRunningHosts(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 90)
	scenario.RunFor(witnessDelay)
	scenario.Destroy(initialVoters[:2]...)
	options := disaster.RecoverOptions{Shards: scenario.listSiteShards(0)}
	_, err := scenario.Recover(options)
	recoveryCount := len(scenario.cluster.Recoveries)
	scenario.require(recoveryCount == 0 && err != nil && strings.Contains(err.Error(), "nodes=s0-0,s0-1 "), "the command has recorded recoveryCount=%d, and failed with err=%v", recoveryCount, err)
	scenario.Schedule(5*time.Second, func() {
		for _, id := range initialVoters[:2] {
			scenario.Start(id)
		}
	})
	scenario.restoreShards(options)
}

// The cut keeps the new incarnations from starting, so the recovery stays pending after their creation.
func TestPendingRecoveryIsReplacedOnlyIfMostOfItsDisksAreLost(t *testing.T) {
	t.Parallel()
	for lostCount, expectedCount := range []uint32{1, 1, 2, 2} {
		t.Run(fmt.Sprint("lostCount=", lostCount), func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}, SkipsStateChecks: true}, 90)
			scenario.RunFor(witnessDelay)
			options := disaster.RecoverOptions{Shards: scenario.listSiteShards(0)}
			scenario.destroySite(0)
			heal := scenario.Partition(scenario.ListSiteNodes(2))
			_, err := scenario.Recover(options)
			scenario.require(errors.As(err, new(disaster.TimeoutError)) && strings.Contains(err.Error(), "has not started"), "err=%v, expected a pending recovery", err)
			if lostCount > 0 {
				scenario.Destroy(initialVoters[:lostCount]...)
				scenario.startNodes(initialVoters[:lostCount])
			}
			heal()
			scenario.restoreShards(options)
			count := scenario.cluster.CountRecoveries()
			scenario.require(count == expectedCount, "recoveryCount=%d, expected %d", count, expectedCount)
		})
	}
}

// The first paused node prolongs the survey, to which the shard's preferred leader still responds.
func TestRecoveryRetiresNoShardWhoseLeaderPausesAfterTheSurvey(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{4, 3}}, 90)
	scenario.RunFor(witnessDelay)
	scenario.Pause(scenario.ListSiteNodes(1)[0])
	scenario.Schedule(500*time.Millisecond, func() { scenario.Pause(0) })
	_, err := scenario.Recover(disaster.RecoverOptions{Shards: scenario.listSiteShards(0)})
	recoveryCount := scenario.cluster.CountRecoveries()
	scenario.require(err == nil && recoveryCount == 0, "recoveryCount=%d err=%v, although every shard serves", recoveryCount, err)
}

// The shard's preferred leader is stopped, so the command first asks node 0, which has never reached the shard's site.
func TestRecoveryRetiresNoShardThatOneStartedNodeCannotReach(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 4}}, 90)
	scenario.RunFor(witnessDelay)
	scenario.Kill(0)
	scenario.Kill(scenario.ListSiteNodes(1)[3])
	scenario.Partition(scenario.ListSiteNodes(0)[:1])
	scenario.RunFor(2 * time.Second)
	scenario.Start(0)
	scenario.RunFor(time.Second)
	_, err := scenario.Recover(disaster.RecoverOptions{Shards: scenario.listSiteShards(1)[3:]})
	recoveryCount := scenario.cluster.CountRecoveries()
	scenario.require(err == nil && recoveryCount == 0, "recoveryCount=%d err=%v, although the shard serves", recoveryCount, err)
}
