package stream

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/timing"
)

func TestSlowPeerGetsNoRepeatedRecord(t *testing.T) {
	cluster := newLeasedCluster(t, 0)
	cluster.setRoutes(memberIndex, originIndex, route{delay: 600 * time.Millisecond})
	cluster.runFor(3 * time.Second)
	previousCount := cluster.recordCount
	cluster.shards[memberIndex].leader.addToCount(0, 1)
	cluster.runFor(3 * time.Second)
	if recordCount := cluster.recordCount - previousCount; recordCount != 1 {
		t.Errorf("recordCount=%d for one change, expected 1", recordCount)
	}
}

func TestStandingFloorsCostOnlyHeartbeats(t *testing.T) {
	const duration = 10 * time.Second
	cluster := newLeasedCluster(t, 0)
	cluster.runFor(time.Second)
	cluster.packetCount, cluster.recordCount = 0, 0
	for end := cluster.now + duration; cluster.now < end; cluster.runStep() {
		if !cluster.holdsExactFloors() {
			t.Fatalf("a lease has ended at now=%v", cluster.now)
		}
	}
	// Each heartbeat of the four local and two remote streams may have a reply.
	maxPacketCount := int(2 * (4*duration/timing.UrgentRetryInterval + 2*duration/timing.RetryInterval))
	if cluster.recordCount != 0 || cluster.packetCount > maxPacketCount {
		t.Errorf("recordCount=%d packetCount=%d, expected 0 and at most %d", cluster.recordCount, cluster.packetCount, maxPacketCount)
	}
}

func TestLeaseSurvivesALostRenewal(t *testing.T) {
	runAtEachPhase(t, func(cluster *testCluster) {
		distantRoute := route{delay: 125 * time.Millisecond}
		cluster.setRoutes(originIndex, remoteBrokerIndex, distantRoute)
		for poolIndex := range poolCount {
			cluster.shards[originIndex].setQuery(poolIndex, remoteBrokerIndex, false) // It then sends only replies.
		}
		cluster.runFor(2 * time.Second)
		cluster.routes[originIndex][remoteBrokerIndex] = cutRoute
		cluster.runFor(timing.RetryInterval)
		cluster.routes[originIndex][remoteBrokerIndex] = distantRoute
		session := cluster.shards[remoteBrokerIndex].leader.GetSession(shardIDs[originIndex])
		for end := cluster.now + 2*time.Second; cluster.now < end; cluster.runStep() {
			if !session.IsLeased {
				t.Fatalf("the lease has ended at now=%v", cluster.now)
			}
		}
	})
}

func TestOnlyTheLastPageOfAFlushGrantsALease(t *testing.T) {
	cluster := newLeasedCluster(t, 0)
	cluster.runFor(time.Second)
	cluster.hasLargeRecords, cluster.routes[originIndex][remoteBrokerIndex] = true, route{delay: time.Hour}
	origin := cluster.shards[originIndex].leader
	origin.startReturn(0)
	origin.startReturn(1)
	cluster.runFor(2 * stepDuration)
	var leasesByPage []bool
	for _, sent := range cluster.inFlight {
		if sent.to == remoteBrokerIndex && sent.from == originIndex && sent.packet.RecordCount > 0 {
			leasesByPage = append(leasesByPage, sent.packet.LeaseStart != 0)
		}
	}
	if len(leasesByPage) != 2 || leasesByPage[0] || !leasesByPage[1] {
		t.Errorf("leasesByPage=%v, expected [false true]", leasesByPage)
	}
}

func TestRemovedLinksLeaveTheQueueOfAnUnreachablePeer(t *testing.T) {
	cluster := newTestCluster(t, 0)
	member := cluster.shards[memberIndex]
	member.suspects[originIndex] = true
	cluster.setRoutes(memberIndex, originIndex, cutRoute)
	member.setQuery(1, originIndex, true)
	cluster.runFor(time.Second)
	for range 1000 {
		for _, hasQuery := range []bool{true, false} {
			member.setQuery(0, originIndex, hasQuery)
			cluster.runStep()
		}
	}
	if length := len(member.leader.GetSession(shardIDs[originIndex]).sender.queue); length > 4 {
		t.Errorf("the queue has length=%d with one link, expected at most 4", length)
	}
}

func TestAwaitedLinkReachesTheNextLeaderOfASilentPeer(t *testing.T) {
	cluster := newTestCluster(t, 0)
	sender, receiver := cluster.shards[originIndex].leader, cluster.shards[remoteBrokerIndex]
	cluster.runFor(time.Second)
	link := &transferLink{testLink{leader: sender, session: sender.GetSession(shardIDs[remoteBrokerIndex]), poolIndex: 1}}
	link.session.AddLink(link)
	link.session.QueueLink(link)
	link.session.SetAwaited(link, true)
	sender.wakeAt = 0
	cluster.runFor(3 * time.Second)

	receiver.electLeader(0)
	cluster.recordCount = 0
	cluster.runUntil("the record", 2*timing.RetryInterval, func() bool { return cluster.recordCount > 0 })
	link.session.SetAwaited(link, false)
	cluster.runUntil("silence", time.Second, cluster.isSilent)
}

// transferLink has a state that needs neither a query nor a lease.
type transferLink struct{ testLink }

func (*transferLink) HasState() bool { return true }
