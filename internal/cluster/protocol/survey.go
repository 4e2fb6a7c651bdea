package protocol

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

//go:generate go tool msgp -file survey.go -io=false -tests=false
//msgp:vartuple StatusMessage NodeReport MapReport ReplicaStatus WitnessStatus
//msgp:replace topology.ShardID with:uint32
//msgp:replace topology.NodeID with:uint32
//msgp:replace Version with:uint8
//msgp:replace RecoveryPhase with:uint8
//msgp:replace SpaceLevel with:uint8
//msgp:limit arrays:65536

// StatusMessage asks for the receiver's NodeReport if Report is nil, and is the response otherwise.
type StatusMessage struct {
	SurveyID uint64
	Report   *NodeReport
}

// NodeReport is what one node contributes to the status of the cluster.
type NodeReport struct {
	Version string
	IsReady bool
	// DiskAge is the time since the last write to the data directory before this process started, or 0 if it was empty.
	DiskAge   time.Duration
	Replicas  []ReplicaStatus
	Witnessed []WitnessStatus
	// ClusterVersion is the one that the node has saved. The other two are its SupportedVersions.
	ClusterVersion, MinClusterVersion, MaxClusterVersion Version
	OffSite                                              CopyReport
	Map                                                  MapReport
}

// MapReport describes a node's configuration, and what the node knows of the cluster map.
type MapReport struct {
	// KnownMapVersion is the highest version that is known to serve, or that a serving shard led by the node has committed.
	KnownMapVersion uint32
	// NodeCounts has the length of each site's node list, with the removed nodes.
	NodeCounts   []int
	DrainedNodes []topology.NodeID
}

// ReplicaStatus describes a replica on the reporting node.
type ReplicaStatus struct {
	Shard        topology.ShardID
	Role         string
	Term         uint64
	AppliedIndex uint64
	// LastTerm and LastIndex are the position at which the log ends.
	LastTerm  uint64
	LastIndex uint64
	Voters    []topology.NodeID
	// TransitionVoters lists, during a membership change, the voters that a quorum needed before it or will need after it.
	TransitionVoters []topology.NodeID
	// HealthyVoterCount counts, on a leader, the Voters that keep up with it.
	HealthyVoterCount int
	// Problem says why the replica cannot serve, or is "".
	Problem string
	// CanVouch is set while the node would accept a vouch for the shard.
	CanVouch bool
	// IsProven is set if the disk is known to hold everything that this replica has acknowledged.
	IsProven bool
	// IsHalted is set if the shard has lost committed state, and will not serve on these disks.
	IsHalted bool
	// IsStalled is set if the replica leads but commits nothing, or its disk completes no write.
	IsStalled bool
	// Phase is set on a leader.
	Phase RecoveryPhase
	// Copy is set on a serving leader, unless the cluster has one site.
	Copy *CopyStatus
	// SpaceLevel is set on a leader.
	SpaceLevel SpaceLevel
}

// IsLeader reports whether the replica leads its shard.
func (replica *ReplicaStatus) IsLeader() bool { return replica.Role == "leader" }

// WitnessStatus is the last committed position of a shard that the reporting node has saved as a witness.
type WitnessStatus struct {
	Shard topology.ShardID
	Term  uint64
	Index uint64
	// Age is the time since the position was saved, or 0 if an earlier process saved it.
	Age time.Duration
}
