package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// The suspend is too short for an election, and the cut stops the lease's renewal. See journal/suspended-clocks.md.
func TestAssumptionHiddenSuspendOfOneLeaderCausesNoRefusal(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "after the release, expected 0", func(t *testing.T) {
		const suspendTime = 240 * time.Millisecond
		sale := newLeasedSellOut(t, 0)
		sale.holder = sale.GetCluster().GetBroker(showPool, sale.holder.GetSiteIndex())
		sale.runArrivals(20*time.Millisecond, 300*time.Millisecond, sale.submitGrantAtHolder)
		leader := sale.GetLeader(sale.holder)
		sale.Partition(sale.ListSiteNodes(sale.holder.GetSiteIndex()))
		resume := sale.suspendNodes([]topology.NodeID{leader})
		sale.RunFor(suspendTime)
		sale.SetWallOffset(leader, -suspendTime)
		resume()
		sale.releaseGrant()
		sale.requireNoRefusalAtHolder()
	})
}
