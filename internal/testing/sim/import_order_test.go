package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

func TestUnansweredPartialReleaseIsImportedBeforeTheFullRelease(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 1, false)
	id := scenario.MakeShardID(topology.MakeShardID(lostSite, 0))
	scenario.expectCode(protocol.CodeOK, lostSite, makeGrant(id, 3))
	scenario.expectCode(protocol.CodeOK, lostSite, makeRelease(id, "partial", 1))
	scenario.expectCode(protocol.CodeOK, lostSite, makeRelease(id, "", 0))
	scenario.replaceSite(lostSite)
	calls := scenario.ListRecordedCalls()
	for index := range calls {
		if calls[index].Request.ReleaseID == "partial" {
			calls[index].Response = &protocol.Response{Code: protocol.CodeTimeout}
		}
	}
	scenario.settle(disaster.SettleOptions{Calls: calls})

	replay := scenario.expectCode(protocol.CodeOK, lostSite, makeRelease(id, "partial", 1)).Response
	scenario.require(replay.Replayed && replay.Released == 1 && replay.Grant.Remaining == 2, "response=%+v, expected the original one", replay)
}
