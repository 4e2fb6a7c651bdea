package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// confirmDuringPause pauses the hold's leader, and the next extraCount nodes of its site, from 100 ms before the expiry.
func confirmDuringPause(t *testing.T, seed uint64, siteIndex, extraCount int) {
	const ttl = 2 * time.Second
	scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}}, 1000)
	home := topology.MakeShardID(0, 0)
	id := scenario.MakeShardID(home)
	scenario.expectCode(protocol.CodeOK, 0, makeHold(id, 1, ttl))
	scenario.RunFor(ttl - 100*time.Millisecond)
	leaderIndex := scenario.GetLeader(home).GetIndex()
	for offset := range 1 + extraCount {
		scenario.Pause(topology.MakeNodeID(0, (leaderIndex+offset)%3))
	}
	confirm := protocol.Request{Operation: protocol.OperationConfirm, ID: id}
	scenario.Submit(topology.MakeNodeID(siteIndex, (leaderIndex+2)%3), confirm, nil)
	scenario.RunFor(2 * time.Second)
	scenario.Heal()
	scenario.expectCode(protocol.CodeOK, siteIndex, confirm)
	scenario.finish()
}

func TestTimelyConfirmSurvivesAFailover(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) { confirmDuringPause(t, seed, int(seed%2), 0) })
}

// See journal/bug-confirm-during-failover.md.
func TestKnownBugTimelyConfirmSurvivesALostQuorum(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "-> expired", func(t *testing.T) { confirmDuringPause(t, 0, 0, 1) })
}
