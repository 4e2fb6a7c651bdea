package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// See journal/bug-recovery-fills-disks.md.
func TestKnownBugRecoveryRetiresShardsWithoutSpaceForTheirRecords(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "has retired the shards", func(t *testing.T) {
		scenario, _ := newSmallDiskScenario(t)
		for code := protocol.CodeOK; code == protocol.CodeOK; {
			grant := makeGrant(scenario.MakeID(1)+strings.Repeat("x", 100), 1)
			code = scenario.submitOnce(scenario.GetLeader(scenario.getHome(grant.ID)), grant).Response.Code
		}
		scenario.RunFor(time.Second)
		_, err := scenario.Recover(disaster.RecoverOptions{Shards: scenario.listSiteShards(1), IsForced: true})
		scenario.require(err == nil || scenario.GetCluster().CountRecoveries() == 0, "the recovery has retired the shards, and then failed: %v", err)
	})
}
