package cli

import (
	"testing"

	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func TestSaleCallWithAReusedIDPrintsTheCurrentState(t *testing.T) {
	longtest.SkipByDefault(t)
	startRemoteCluster(t)
	runRemoteSteps(t, []remoteStep{
		{"pool create show 10", 0, ""},
		{"pool close show --id first", 0, "first show false false"},
		{"pool close show --id first", 0, "first show false true"}, // The node now caches the closed state.
		{"pool open show --id second", 0, "second show true false"},
		{"pool close show --id first", 0, "use a new id to close the pool ID POOL OPEN REPLAYED first show true true"},
	})
}
