package stream

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/floor"
)

var cutRoute = route{lossRate: 1}

// runAtEachPhase runs a scenario at different times between two heartbeats.
func runAtEachPhase(t *testing.T, runScenario func(cluster *testCluster)) {
	for phase := range uint64(10) {
		cluster := newLeasedCluster(t, phase)
		cluster.runFor(time.Second + time.Duration(phase)*25*time.Millisecond)
		runScenario(cluster)
		cluster.runFor(floor.MaxRelianceDuration)
	}
}

func TestAcknowledgedReturnWaitsForNoLease(t *testing.T) {
	runAtEachPhase(t, func(cluster *testCluster) {
		for shardIndex := range shardCount {
			if wait := cluster.returnUnit(shardIndex, 0); wait > 20*stepDuration {
				t.Errorf("shard=%d: wait=%v, expected at most %v", shardIndex, wait, 20*stepDuration)
			}
		}
	})
}

func TestBoundEndsWithTheLeaseOfAnotherSite(t *testing.T) {
	runAtEachPhase(t, func(cluster *testCluster) {
		cluster.setRoutes(originIndex, remoteBrokerIndex, cutRoute)
		// The remote member renews its lease until just before its broker's ends, and does not learn of that end.
		cluster.shards[originIndex].leader.startReturn(0)
		cluster.runFor(800 * time.Millisecond)
		cluster.setRoutes(remoteBrokerIndex, remoteMemberIndex, cutRoute)
		cluster.runUntil("the return", floor.SiteLeaseDuration-750*time.Millisecond, func() bool { return len(cluster.shards[originIndex].leader.returns) == 0 })
	})
}

func TestMemberWaitsForTheLeasesThatItsBrokerHasGranted(t *testing.T) {
	runAtEachPhase(t, func(cluster *testCluster) {
		cluster.setRoutes(memberIndex, originIndex, cutRoute)
		cluster.shards[memberIndex].leader.startReturn(0)
		cluster.runFor(300 * time.Millisecond)
		cluster.setRoutes(originIndex, remoteBrokerIndex, cutRoute)
		cluster.returnUnit(memberIndex, 1)
	})
}

func TestBrokerAcknowledgesAfterItsMembers(t *testing.T) {
	runAtEachPhase(t, func(cluster *testCluster) {
		cluster.setRoutes(remoteBrokerIndex, remoteMemberIndex, cutRoute)
		if wait := cluster.returnUnit(originIndex, 0); wait > floor.MemberLeaseDuration+10*stepDuration {
			t.Errorf("wait=%v, expected about the remote member's lease", wait)
		}
	})
}

func TestNewLeaderWaitsForTheHoldersOfItsPredecessor(t *testing.T) {
	runAtEachPhase(t, func(cluster *testCluster) {
		cluster.setRoutes(originIndex, remoteBrokerIndex, cutRoute)
		cluster.shards[originIndex].electLeader(0)
		cluster.returnUnit(originIndex, 0)
	})
}

func TestLeaseWaitsForTheCommitOfItsHolderRow(t *testing.T) {
	cluster := newTestCluster(t, 0)
	origin := cluster.shards[originIndex]
	cluster.runFor(time.Second)
	// This commit confirms the leader for the next request, but the holder row does not commit.
	origin.leader.addToCount(0, 1)
	cluster.runFor(2 * stepDuration)
	origin.commitDelay = time.Hour
	cluster.shards[remoteBrokerIndex].setQuery(0, originIndex, true)
	cluster.runFor(100 * time.Millisecond)

	cluster.setRoutes(originIndex, remoteBrokerIndex, cutRoute)
	origin.commitDelay = 0
	origin.electLeader(0)
	if wait := cluster.returnUnit(originIndex, 0); wait > stepDuration {
		t.Errorf("wait=%v at a leader without holders, expected none", wait)
	}
	cluster.runFor(floor.SiteLeaseDuration)
}

func TestLeaseDoesNotOvertakeALostRecord(t *testing.T) {
	runAtEachPhase(t, func(cluster *testCluster) {
		cluster.routes[originIndex][remoteBrokerIndex] = cutRoute
		cluster.shards[originIndex].leader.startReturn(0)
		cluster.runFor(2 * stepDuration)
		cluster.routes[originIndex][remoteBrokerIndex] = route{}
		cluster.runUntil("exact floors", 400*time.Millisecond, cluster.holdsExactFloors)
	})
}

func TestSuspendEndsTheLeasesOfAHolder(t *testing.T) {
	runAtEachPhase(t, func(cluster *testCluster) {
		cluster.setRoutes(originIndex, remoteBrokerIndex, cutRoute)
		cluster.shards[remoteBrokerIndex].leader.resumesAt = cluster.now + 2*time.Second
		cluster.returnUnit(originIndex, 0)
	})
}

func TestFrozenShardAcknowledgesNothingForItsPredecessor(t *testing.T) {
	runAtEachPhase(t, func(cluster *testCluster) {
		// The retired incarnation has passed the member's floor on, and its successor has no holder rows.
		cluster.setRoutes(originIndex, remoteBrokerIndex, cutRoute)
		origin := cluster.shards[originIndex]
		clear(origin.committed.holders)
		origin.isFrozen = true
		origin.electLeader(0)
		cluster.returnUnit(memberIndex, 0)
	})
}

func TestNewLeaderRequestsAndReturnsNothingBeforeItsTenure(t *testing.T) {
	runAtEachPhase(t, func(cluster *testCluster) {
		broker := cluster.shards[remoteBrokerIndex]
		broker.electLeader(0)
		broker.leader.startReturn(0)
		session := broker.leader.GetSession(shardIDs[originIndex])
		wait := cluster.runUntil("a lease or the return", time.Second, func() bool { return session.IsLeased || len(broker.leader.returns) == 0 })
		if wait < floor.ConfirmationDuration {
			t.Errorf("wait=%v, expected at least %v", wait, floor.ConfirmationDuration)
		}
	})
}

func TestNewBrokerAcknowledgesAfterTheBoundsOfItsPredecessor(t *testing.T) {
	runAtEachPhase(t, func(cluster *testCluster) {
		cluster.setRoutes(remoteBrokerIndex, remoteMemberIndex, cutRoute)
		cluster.shards[remoteBrokerIndex].electLeader(0)
		cluster.returnUnit(originIndex, 0)
	})
}

func TestDeposedMemberAcknowledgesNoBound(t *testing.T) {
	runAtEachPhase(t, func(cluster *testCluster) {
		member := cluster.shards[remoteMemberIndex]
		member.electLeader(0)
		cluster.runFor(time.Second)
		// The broker's next leader hears only the deposed member.
		member.leader.isMuted, member.deposedShare = true, 1
		cluster.shards[remoteBrokerIndex].electLeader(0)
		cluster.returnUnit(originIndex, 0)
	})
}

func TestHolderRowOutlastsTheLoweringsOfItsPeer(t *testing.T) {
	runAtEachPhase(t, func(cluster *testCluster) {
		// The member withdraws its floors. Its broker does not learn that, and passes them on under one more lease.
		cluster.routes[memberIndex][originIndex] = cutRoute
		for poolIndex := range poolCount {
			cluster.shards[originIndex].setQuery(poolIndex, memberIndex, false)
		}
		cluster.runFor(300 * time.Millisecond)
		cluster.setRoutes(originIndex, remoteBrokerIndex, cutRoute)
		cluster.runFor(holderIdleTimeout - 200*time.Millisecond)
		cluster.shards[memberIndex].electLeader(0)
		cluster.returnUnit(memberIndex, 0)
	})
}

func TestEachPacketReplacesTheLease(t *testing.T) {
	leader := newTestCluster(t, 0).shards[originIndex].leader
	for index, test := range []struct {
		toTerm            uint64
		hasEcho, expected bool
	}{{leader.Term, true, true}, {leader.Term, false, false}, {leader.Term, true, true}, {leader.Term - 1, true, false}} {
		packet := &protocol.StreamPacket{ToTerm: test.toTerm, Sequence: uint64(index + 1), Base: uint64(index), IsComplete: true}
		if test.hasEcho {
			packet.LeaseStart, packet.LeaseDuration = leader.clock, floor.SiteLeaseDuration
		}
		if session, _ := leader.Receive(shardIDs[remoteBrokerIndex], 1, packet); session.IsLeased != test.expected {
			t.Errorf("packet=%+v at term=%d: IsLeased=%t, expected %t", packet, leader.Term, session.IsLeased, test.expected)
		}
	}
}
