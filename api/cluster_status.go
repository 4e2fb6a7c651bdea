package api

// Values of NodeStatus.State.
const (
	NodeReady       = "ready"
	NodeNotReady    = "not_ready"
	NodeUnreachable = "unreachable"
)

// Values of ShardStatus.State.
const (
	// ShardServing means that the shard has a leader, and that all of its voters keep up.
	ShardServing = "serving"
	// ShardDegraded means that the shard serves, but may stop at the next failure.
	ShardDegraded = "degraded"
	// ShardStopped means that nodes of the shard's site respond, and none of them serves it.
	ShardStopped = "stopped"
	// ShardUnreachable means that no node of the shard's site responds, or its leader does not. It may be serving behind a cut.
	ShardUnreachable = "unreachable"
)

// ClusterStatus combines the reports of all nodes that one node can reach.
type ClusterStatus struct {
	ID string `json:"id"`
	// Node names the node that collected the reports. Links and Replicas are its own.
	Node     string        `json:"node"`
	Sites    []Site        `json:"sites"`
	Nodes    []NodeStatus  `json:"nodes"`
	Shards   []ShardStatus `json:"shards"`
	Links    []Link        `json:"links"`
	Replicas []Replica     `json:"replicas"`
	// ClusterVersion is the highest that a responding node has saved. It selects the formats that nodes write.
	ClusterVersion int `json:"cluster_version"`
	// Findings is empty if the cluster is healthy. Those that stop sales come first.
	Findings []Finding `json:"findings"`
}

// NodeStatus is a node and its state.
type NodeStatus struct {
	Node
	State string `json:"state"`
	// Version is that of the node's build, or "" if the node is unreachable.
	Version string `json:"version"`
	// MinClusterVersion and MaxClusterVersion are the range that the build supports, or 0 if the node is unreachable.
	MinClusterVersion int `json:"min_cluster_version,omitzero"`
	MaxClusterVersion int `json:"max_cluster_version,omitzero"`
	// DrainUnknownAt lists, for a drained node, the other nodes whose configuration lacks the drain, and the undrained
	// ones of its site that are unreachable or too old to report it.
	DrainUnknownAt []string `json:"drain_unknown_at,omitempty"`
}

// ShardStatus is a shard and its state. Its Leader is "" unless a responding node leads it.
type ShardStatus struct {
	Shard
	State string `json:"state"`
	// Voters has both the old and the new ones during a change. It is empty if no replica of the shard responds, unless Unregistered is set.
	Voters []string `json:"voters"`
	// Unregistered is set for an added shard that is known never to have served.
	Unregistered bool `json:"unregistered,omitzero"`
	// Positions lists the responding replicas and, if the shard does not serve, its witnesses.
	Positions []LogPosition `json:"positions"`
	// Copy is set if the shard has a serving leader, and the cluster several sites.
	Copy *CopyStatus `json:"copy,omitzero"`
}

// CopyStatus describes a shard's off-site copy.
type CopyStatus struct {
	// Holder is "" while no node of another site accepts the copy.
	Holder string `json:"holder"`
	// LagMillis is the age of the oldest commit that the copy lacks, and LagBytes the size of all those.
	LagMillis int64 `json:"lag_ms"`
	LagBytes  int64 `json:"lag_bytes"`
	// Problem says why the undrained nodes of the other sites may lack a remotely durable write, or is "".
	Problem string `json:"problem,omitempty"`
}

// IsServing reports whether the shard is known to accept writes.
func (shard *ShardStatus) IsServing() bool {
	return shard.State == ShardServing || shard.State == ShardDegraded
}

// LogPosition is the end of a replica's log, or the last commit that a witness has saved.
type LogPosition struct {
	Node string `json:"node"`
	// Role is "witness", or a replica's role.
	Role  string `json:"role"`
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
	// Proven is set if a replica's disk is known to hold everything that it has acknowledged.
	Proven bool `json:"proven"`
	// AgeMillis is the time since a witness saved the position, or since the last write to an unproven disk before its
	// node started. It is 0 if that is unknown.
	AgeMillis int64 `json:"age_ms,omitzero"`
	// Problem and CanVouch are those of Replica.
	Problem  string `json:"problem,omitempty"`
	CanVouch bool   `json:"can_vouch,omitzero"`
}

// Finding is one fault, the shards or nodes that have it, and its remedy.
type Finding struct {
	Shards  []string `json:"shards,omitempty"`
	Nodes   []string `json:"nodes,omitempty"`
	Problem string   `json:"problem"`
	Action  string   `json:"action"`
	// Runbook is the anchor of a section in docs/runbook.md.
	Runbook string `json:"runbook"`
}
