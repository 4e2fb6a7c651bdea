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
	// ServingMapVersion is as in Packet, and ConfiguredMapVersion is that of the engine's layout.
	ServingMapVersion, ConfiguredMapVersion uint32
	// KnownMapVersion is as in MapReport.
	KnownMapVersion uint32
	// IsMapUnconfirmed is set while the node has no contact with a serving shard, so that KnownMapVersion may be outdated.
	IsMapUnconfirmed bool
	Storage          StorageUsage
	// Disk is nil until the data directory's file system has been measured.
	Disk *DiskSpace
}

// StorageUsage sums the record logs of a node's replicas.
type StorageUsage struct {
	RecordCount, DiskBytes, IndexBytes int64
	// PendingCompactions counts the replicas that may have records of deleted pools.
	PendingCompactions int
	// CopyBytes is the size of the node's copies of other sites' record logs.
	CopyBytes int64
}

// DiskSpace describes a file system.
type DiskSpace struct{ SizeBytes, AvailableBytes uint64 }

// ShardStatus names the last known leader of a shard.
type ShardStatus struct {
	Shard  topology.ShardID
	Leader topology.NodeID
	// Term is 0 if no leader has been heard of; Leader is then the preferred node.
	Term uint64
	// IsLeaderMissing is set if the local replica knows no leader, or if the shard ignores probes.
	IsLeaderMissing bool
	// IsSpaceLow is set if the shard refuses new holds for lack of storage. It can be missing for a shard of another site.
	IsSpaceLow bool
}

// LinkStatus describes the path to one peer.
type LinkStatus struct {
	Peer      topology.NodeID
	Reachable bool
	Relayed   bool
	RoundTrip time.Duration
}

// Counters are cumulative since the process started. Each field is exported as a metric of its name, such as
// escrowd_matched_releases_total, so renaming one changes the public interface.
type Counters struct {
	PeerMessagesSent uint64
	PeerBytesSent    uint64
	Fsyncs           uint64
	Compactions      uint64
	Elections        uint64
	// Transfers counts debits of rights to another shard.
	Transfers uint64
	// RebalanceMessages counts the items sent between shards: transfers, demands and leases.
	RebalanceMessages    uint64
	MatchedReleases      uint64
	InvalidatingReleases uint64
	HandedOffReleases    uint64
}
