package protocol

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// NodeStatus is one node's view of the cluster, and its own counters.
type NodeStatus struct {
	Node topology.NodeID
	// Shards lists every shard of the cluster in ascending order.
	Shards   []ShardStatus
	Replicas []ReplicaStatus
	// Links lists the peers that this node has exchanged traffic with.
	Links    []LinkStatus
	Counters Counters
	// IsStale is set if the node's event loop did not respond, so that Shards and Replicas are of unknown age.
	IsStale bool
}

// ShardStatus names the last known leader of a shard.
type ShardStatus struct {
	Shard  topology.ShardID
	Leader topology.NodeID
	// Term is 0 if no leader has been heard of; Leader is then the preferred node.
	Term uint64
	// IsLeaderMissing is set if the local replica knows no leader, or if the shard ignores probes.
	IsLeaderMissing bool
}

// LinkStatus describes the path to one peer.
type LinkStatus struct {
	Peer      topology.NodeID
	Reachable bool
	Relayed   bool
	RoundTrip time.Duration
}

// Counters are cumulative since the process started.
type Counters struct {
	PeerMessagesSent uint64
	PeerBytesSent    uint64
	Fsyncs           uint64
	Elections        uint64
	// Transfers counts debits of rights to another shard.
	Transfers uint64
	// RebalanceMessages counts the items sent between shards: transfers, demands and leases.
	RebalanceMessages    uint64
	MatchedReleases      uint64
	InvalidatingReleases uint64
	HandedOffReleases    uint64
}
