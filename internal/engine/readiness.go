package engine

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
)

// ReadinessInterval is how often IsReady must be called for its probes, and so its result, to stay current.
const ReadinessInterval = time.Second

// shardStartTimeout is how long a starting node waits for a shard before that counts as stopped.
const shardStartTimeout = 10 * time.Second

// IsReady reports whether the node has a replica that serves, and no voter that is stalled or still catching up. It
// therefore paces a rolling restart. An intact voter of a stopped shard does not count, nor does a halted replica or one
// that is being added, because such a state can hold for every node of a site that sells. Readiness depends on nothing
// outside the site, except while a shard needs its witnesses, and in the first seconds of a witness without its records.
func (engine *Engine) IsReady() bool {
	node, ownRoute := engine.config.Node, engine.getOwnRoute()
	isReady := (ownRoute.hasStarted || engine.probeIsStopped(ownRoute)) && !engine.replicas.IsDiscovering() && !engine.replicas.IsAwaitingRecords()
	// A shard that is being added must not take the nodes of other shards out of a load balancer.
	replicas := slices.DeleteFunc(engine.getReplicaStatuses(), func(replica protocol.ReplicaStatus) bool { return !engine.servingCluster.HasShard(replica.Shard) })
	hasVoter, hasSoundReplica := false, false
	for _, replica := range replicas {
		route := engine.directory.getRoute(replica.Shard)
		if !route.hasStarted {
			engine.directory.expectReply(route)
		}
		switch {
		case replica.Problem == "" || replica.IsHalted:
			// A follower has no problem while its new shard waits for the registrars.
			hasVoter, hasSoundReplica = true, hasSoundReplica || replica.IsHalted || engine.replicas.HasServed(replica.Shard)
		case replica.IsStalled, isUnprovenVoter(&replica, node):
			isReady = false
		case isRequiredVoter(&replica, node):
			hasVoter = true
			isReady = (engine.probeIsStopped(route) || route.hasStarted && replica.Role == shard.RoleCandidate) && isReady
		}
	}
	if hasVoter {
		return isReady && hasSoundReplica
	}
	// A wiped voter on an added node first takes the founding nodes for the voters.
	isReady = isReady && !slices.ContainsFunc(replicas, func(replica protocol.ReplicaStatus) bool { return !replica.IsProven })
	engine.directory.expectReply(ownRoute) // Only probes tell a node without voters that its site has stopped.
	return isReady && ownRoute.hasStarted && (ownRoute.isHalted || !ownRoute.isUnreachable())
}

// getOwnRoute returns the route of the shard that the node prefers to lead, or that a spare follows.
func (engine *Engine) getOwnRoute() *route {
	cluster, node := engine.config.Cluster, engine.config.Node
	ownShard, found := cluster.FindPreferredShard(node)
	if !found {
		ownShard = topology.MakeShardID(node.GetSiteIndex(), node.GetIndex()%cluster.Sites[node.GetSiteIndex()].GetInitialShardCount())
	}
	return engine.directory.getRoute(ownShard)
}

// probeIsStopped keeps a shard probed, and reports whether it ignores the probes.
func (engine *Engine) probeIsStopped(route *route) bool {
	engine.directory.expectReply(route)
	return route.isUnreachable() && (route.hasStarted || engine.now.Monotonic-route.awaitingSince >= shardStartTimeout)
}

// isUnprovenVoter reports a disk that may lack acknowledged entries. Even if its shard has stopped, the replacement of
// another disk must wait for it.
func isUnprovenVoter(replica *protocol.ReplicaStatus, node topology.NodeID) bool {
	return !replica.IsProven && (len(replica.Voters) == 0 || slices.Contains(replica.Voters, node) || slices.Contains(replica.TransitionVoters, node))
}

// isRequiredVoter is false for a replica that is being added or removed, and true while the voters are unknown.
func isRequiredVoter(replica *protocol.ReplicaStatus, node topology.NodeID) bool {
	lacksNode := func(voters []topology.NodeID) bool { return len(voters) > 0 && !slices.Contains(voters, node) }
	return !lacksNode(replica.Voters) && !lacksNode(replica.TransitionVoters)
}
