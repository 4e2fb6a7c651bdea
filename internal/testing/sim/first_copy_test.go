package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/server/disaster"
)

// The directories are of a format without off-site copies.
func TestForcedRecoveryWaitsForTheFirstOffSiteCopy(t *testing.T) {
	t.Parallel()
	scenario, _ := loadDirectories(t, 5, 0)
	scenario.dropCopyMessages(0)
	scenario.startNodes(scenario.cluster.ListNodes())
	scenario.RunFor(witnessDelay)
	scenario.Schedule(500*time.Millisecond, func() { scenario.network.observePacket, scenario.network.faults = nil, nil })
	scenario.restoreShards(disaster.RecoverOptions{Shards: scenario.listSiteShards(0), IsForced: true})
}

func TestForcedRecoveryNeedsConsentIfNoOffSiteCopyIsMade(t *testing.T) {
	t.Parallel()
	scenario, _ := loadDirectories(t, 5, 0)
	scenario.dropCopyMessages(0)
	scenario.startNodes(scenario.cluster.ListNodes())
	scenario.RunFor(witnessDelay)
	scenario.expectConsentError("has recorded the holder", disaster.RecoverOptions{Shards: scenario.listSiteShards(0), IsForced: true})
}
