package sim

import (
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
