package sim

import (
	"slices"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// The empty site's prefetch takes units from every site. Their restores must not then drain site 0.
func TestSmallGrantAtEmptySiteKeepsCreationWeights(t *testing.T) {
	t.Parallel()
	const siteCount, limit = 5, 60000
	scenario := newEmptyScenario(t, Config{ShardCounts: slices.Repeat([]int{3}, siteCount)})
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{
		Operation: protocol.OperationCreatePool, Pool: showPool, Quantity: limit, Query: &protocol.Query{SiteWeights: []int64{91, 3, 3, 3, 0}},
	})
	scenario.RunFor(placementTimeout)
	scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeID(siteCount-1), 2))
	scenario.expectNoMessagesWhileIdle()
	units := scenario.listSiteUnits()
	scenario.require(units[0] >= limit*88/100, "siteUnits=%v, expected at least 88%% of limit=%d in site 0", units, limit)
	scenario.finish()
}
