package stream

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// The test cluster is the longest chain of leases. Only adjacent shards have a session.
const (
	memberIndex = iota
	originIndex
	remoteBrokerIndex
	remoteMemberIndex
	shardCount

	poolCount    = 3
	stepDuration = 5 * time.Millisecond
)

var shardIDs = [shardCount]topology.ShardID{topology.MakeShardID(0, 1), topology.MakeShardID(0, 0), topology.MakeShardID(1, 0), topology.MakeShardID(1, 1)}

func getShardIndex(id topology.ShardID) int { return slices.Index(shardIDs[:], id) }

func listPeers(shardIndex int) []int {
	return slices.DeleteFunc([]int{shardIndex - 1, shardIndex + 1}, func(index int) bool { return index < 0 || index == shardCount })
}

type fataler interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// testCluster checks the invariant of spec/streams.md after each step.
type testCluster struct {
	t      fataler
	random *rand.Rand
	now    time.Duration
	shards [shardCount]*testShard

	inFlight                 []delivery
	routes                   [shardCount][shardCount]route
	hasLargeRecords          bool
	packetCount, recordCount int
}

// route is one direction between two shards.
type route struct {
	delay, jitter             time.Duration
	lossRate, duplicationRate float64
}

type delivery struct {
	arrivesAt time.Duration
	from, to  int
	term      uint64
	packet    *protocol.StreamPacket
}

type testShard struct {
	cluster   *testCluster
	index     int
	committed loggedState
	leader    *testLeader
	// deposed keeps running, and commits nothing. It gets deposedShare of the shard's packets.
	deposed      *testLeader
	deposedShare float64
	// announcedTerm is the one that the peers' detectors know.
	term, announcedTerm uint64
	commitDelay         time.Duration
	isFrozen            bool
	queries             [poolCount][shardCount]bool
	suspects            [shardCount]bool
}

func newTestCluster(t fataler, seed uint64) *testCluster {
	cluster := &testCluster{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	for index := range cluster.shards {
		cluster.shards[index] = &testShard{cluster: cluster, index: index, committed: loggedState{holders: map[topology.ShardID]bool{}}}
		cluster.shards[index].electLeader(0)
	}
	return cluster
}

// electLeader first commits up to keptCount of the deposed leader's proposals.
func (shard *testShard) electLeader(keptCount int) {
	if shard.deposed = shard.leader; shard.deposed != nil && min(keptCount, len(shard.deposed.proposals)) > 0 {
		shard.committed = shard.deposed.proposals[min(keptCount, len(shard.deposed.proposals))-1].state
	}
	shard.term++
	cluster, term := shard.cluster, shard.term
	leader := &testLeader{shard: shard, state: shard.committed.clone(), clock: time.Second + time.Duration(cluster.random.Int64N(int64(time.Minute)))}
	leader.Endpoint = NewEndpoint(leader.clock, Config{
		Shard: shardIDs[shard.index], Term: term, Log: leader, Detector: leader,
		SelectSubstitute: func(peer topology.ShardID) topology.ShardID { return peer },
		Send: func(to topology.ShardID, packet *protocol.StreamPacket) {
			if !leader.isMuted {
				cluster.sendPacket(delivery{from: shard.index, to: getShardIndex(to), term: term, packet: packet})
			}
		},
	})
	shard.leader, leader.confirmedAt = leader, leader.clock
}

func (shard *testShard) setQuery(poolIndex, peerIndex int, hasQuery bool) {
	shard.queries[poolIndex][peerIndex], shard.leader.wakeAt = hasQuery, 0
}

func (cluster *testCluster) setAllQueries(hasQuery bool) {
	for index, shard := range cluster.shards {
		for _, peerIndex := range listPeers(index) {
			for poolIndex := range poolCount {
				shard.setQuery(poolIndex, peerIndex, hasQuery)
			}
		}
	}
}

func (cluster *testCluster) setRoutes(left, right int, both route) {
	cluster.routes[left][right], cluster.routes[right][left] = both, both
}

func (cluster *testCluster) sendPacket(sent delivery) {
	route := cluster.routes[sent.from][sent.to]
	cluster.packetCount, cluster.recordCount = cluster.packetCount+1, cluster.recordCount+sent.packet.RecordCount
	for isSent := cluster.random.Float64() >= route.lossRate; isSent; isSent = cluster.random.Float64() < route.duplicationRate {
		sent.arrivesAt = cluster.now + route.delay + time.Duration(cluster.random.Float64()*float64(route.jitter))
		cluster.inFlight = append(cluster.inFlight, sent)
	}
}

func (cluster *testCluster) runFor(duration time.Duration) {
	cluster.t.Helper()
	for end := cluster.now + duration; cluster.now < end; {
		cluster.runStep()
	}
}

// runUntil returns how long it has waited.
func (cluster *testCluster) runUntil(description string, timeout time.Duration, condition func() bool) time.Duration {
	cluster.t.Helper()
	start := cluster.now
	for ; !condition(); cluster.runStep() {
		if cluster.now-start >= timeout {
			cluster.t.Fatalf("expected %s within timeout=%v", description, timeout)
		}
	}
	return cluster.now - start
}

func (cluster *testCluster) runStep() {
	cluster.now += stepDuration
	cluster.inFlight = slices.DeleteFunc(cluster.inFlight, func(sent delivery) bool {
		if sent.arrivesAt > cluster.now {
			return false
		}
		shard := cluster.shards[sent.to]
		receiver := shard.leader
		if shard.deposed != nil && cluster.random.Float64() < shard.deposedShare {
			receiver = shard.deposed
		}
		receiver.inbox = append(receiver.inbox, sent)
		return true
	})
	for _, shard := range cluster.shards {
		if shard.leader.runStep(); shard.deposed != nil {
			shard.deposed.runStep()
		}
	}
	for _, shard := range cluster.shards {
		cluster.checkFloors(shard.leader)
	}
}

// checkFloors omits deposed leaders, because they commit no refusal.
func (cluster *testCluster) checkFloors(leader *testLeader) {
	if cluster.now < leader.resumesAt {
		return
	}
	// A request could arrive now. A lease that this ends must lead to an iteration.
	for peerIndex, peer := range shardIDs {
		session := leader.sessions[peer]
		if session == nil || !session.IsLeased {
			continue
		}
		if leader.SetTime(leader.clock, leader.getWallMillis()); !session.IsLeased {
			leader.wakeAt = 0
			continue
		}
		for poolIndex := range leader.pools {
			link := leader.pools[poolIndex].links[peerIndex]
			if link == nil || !link.in.report.HasFloor {
				continue
			}
			if total := cluster.sumCounts(poolIndex, peerIndex, link.in.report.Scope); link.in.report.Floor > total {
				cluster.t.Fatalf("now=%v: shard=%d holds floor=%d of pool=%d from peer=%d, expected at most total=%d",
					cluster.now, leader.shard.index, link.in.report.Floor, poolIndex, peerIndex, total)
			}
		}
	}
}

func (cluster *testCluster) sumCounts(poolIndex, senderIndex int, scope protocol.FloorScope) (total int64) {
	for index, shard := range cluster.shards {
		if index == senderIndex || scope == protocol.ScopePool || scope == protocol.ScopeSite && shardIDs[index].GetSiteIndex() == shardIDs[senderIndex].GetSiteIndex() {
			total += shard.committed.counts[poolIndex]
		}
	}
	return total
}

// holdsExactFloors reports whether no return waits, and each shard holds the highest true floor for each of its queries.
// It requires that all shards have the same queries.
func (cluster *testCluster) holdsExactFloors() bool {
	for _, shard := range cluster.shards {
		for poolIndex, pool := range shard.leader.pools {
			for peerIndex, link := range pool.links {
				if shard.queries[poolIndex][peerIndex] && (link == nil || !link.session.IsLeased || !link.in.report.HasFloor ||
					link.in.report.Floor != cluster.sumCounts(poolIndex, peerIndex, link.in.report.Scope)) {
					return false
				}
			}
		}
		if len(shard.leader.returns) > 0 || shard.leader.state.counts != shard.committed.counts {
			return false
		}
	}
	return true
}

// isSilent reports whether no shard has a timer, a link or a holder row.
func (cluster *testCluster) isSilent() bool {
	return len(cluster.inFlight) == 0 && !slices.ContainsFunc(cluster.shards[:], func(shard *testShard) bool {
		leader := shard.leader
		return leader.wakeAt != deadline.Never || len(leader.proposals)+len(shard.committed.holders) > 0 ||
			slices.ContainsFunc(leader.pools[:], func(pool testPool) bool { return pool.links != [shardCount]*testLink{} })
	})
}

// newLeasedCluster has one granted unit at each shard in each pool, and every floor.
func newLeasedCluster(t fataler, seed uint64) *testCluster {
	t.Helper()
	cluster := newTestCluster(t, seed)
	for _, shard := range cluster.shards {
		for poolIndex := range poolCount {
			shard.leader.addToCount(poolIndex, 1)
		}
	}
	cluster.setAllQueries(true)
	cluster.runUntil("exact floors", time.Second, cluster.holdsExactFloors)
	return cluster
}

// returnUnit returns how long the return has waited.
func (cluster *testCluster) returnUnit(shardIndex, poolIndex int) time.Duration {
	cluster.t.Helper()
	leader := cluster.shards[shardIndex].leader
	leader.startReturn(poolIndex)
	return cluster.runUntil("the return", 3*time.Second, func() bool { return len(leader.returns) == 0 })
}
