package poolview

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// Every round of these audits has the same sums, as inconsistent readings of a small pool often do.
func TestNegativeTermIsRealOnlyIfNoWriteExplainsIt(t *testing.T) {
	for name, test := range map[string]struct {
		isOvercredited, hasRecentCredit bool
		attemptRate                     float32
		isComplete                      bool
	}{
		"negative total when idle":          {isComplete: true},
		"negative total during transfers":   {hasRecentCredit: true},
		"negative total during sales":       {attemptRate: 1},
		"overcredited link when idle":       {isOvercredited: true, isComplete: true},
		"overcredited link during transfer": {isOvercredited: true, hasRecentCredit: true},
		"overcredited link during sales":    {isOvercredited: true, attemptRate: 1, isComplete: true},
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
				origin := cluster.layout.GetOrigin("show")
				originCounters := protocol.PoolCounters{Pool: "show", Limit: 2, Allocated: -1, Free: 2}
				otherCounters := protocol.PoolCounters{Pool: "show", Free: 1, HasRecentCredit: test.hasRecentCredit, AttemptRate: test.attemptRate}
				if test.isOvercredited {
					originCounters.Allocated, otherCounters.Links = 0, []protocol.LinkCounters{{Peer: origin, Received: 1}}
				}
				cluster.setCounters(origin, originCounters)
				cluster.setCounters(cluster.selectRemoteShard("show", 1), otherCounters)
				if audit, _ := cluster.newView(0).AuditPool("show"); audit.Balanced || audit.Complete != test.isComplete {
					t.Errorf("got balanced=%t complete=%t, expected balanced=false complete=%t", audit.Balanced, audit.Complete, test.isComplete)
				}
			})
		})
	}
}
