package disaster

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func TestKnownUntilIsUnknownIfAnEarlierReleaseStartedTheIncarnation(t *testing.T) {
	t.Parallel()
	coordinator := &Coordinator{Cluster: &topology.Cluster{Sites: []topology.Site{{Name: "fra", ShardCount: 1}}}}
	for startedAtMillis, expectsUnknown := range map[int64]bool{0: true, 2000: false} {
		result := coordinator.describeShard(0, &protocol.RecoveryReport{Phase: protocol.PhaseFrozen, KnownUntilMillis: 1000, StartedAtMillis: startedAtMillis})
		if result.KnownUntil.IsZero() != expectsUnknown {
			t.Errorf("startedAtMillis=%d: knownUntil=%v, expected isUnknown=%t", startedAtMillis, result.KnownUntil, expectsUnknown)
		}
	}
}
