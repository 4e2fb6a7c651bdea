package api

// Cluster is the layout of a cluster, and one node's view of it.
type Cluster struct {
	ID string `json:"id"`
	// Node names the node that responded. Links and Replicas are its own.
	Node     string    `json:"node"`
	Sites    []Site    `json:"sites"`
	Nodes    []Node    `json:"nodes"`
	Shards   []Shard   `json:"shards"`
	Links    []Link    `json:"links"`
	Replicas []Replica `json:"replicas"`
	// MapVersion is the newest version of the cluster map whose shards are known to have started serving.
	MapVersion uint32 `json:"map_version,omitzero"`
	// IDPrefix is the one that the caller's token is restricted to.
	IDPrefix string `json:"id_prefix,omitzero"`
}

// Site is a region.
type Site struct {
	Name       string `json:"name"`
	ShardCount int    `json:"shard_count"`
	// BrokerCount is the number of shards, from index 0, that broker pools.
	BrokerCount int `json:"broker_count"`
}

// Node is one server process.
type Node struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	Host    string `json:"host"`
	URL     string `json:"url"`
	Drained bool   `json:"drained"`
}

// Shard is one replicated share of every pool.
type Shard struct {
	// Name has the form "SITE/INDEX".
	Name   string `json:"name"`
	Site   string `json:"site"`
	Index  int    `json:"index"`
	Leader string `json:"leader"`
	// Term is 0 if the responding node has heard of no leader. Leader is then the preferred node.
	Term uint64 `json:"term"`
	// LeaderMissing is set if the responding node finds no leader now. Leader is then the last known one.
	LeaderMissing bool `json:"leader_missing"`
	// LowSpace is set if the shard is in the responding node's site, and refuses new holds for lack of disk space.
	LowSpace bool `json:"low_space,omitzero"`
	// MapVersion is the version of the cluster map that added the shard, or 0 for an initial one.
	MapVersion uint32 `json:"map_version,omitzero"`
	// Incarnation is the number of the last recovery of the shard, or 0.
	Incarnation uint32 `json:"incarnation,omitzero"`
}

// Link is the path between two nodes.
type Link struct {
	From            string  `json:"from"`
	To              string  `json:"to"`
	Reachable       bool    `json:"reachable"`
	Relayed         bool    `json:"relayed"`
	RoundTripMillis float64 `json:"rtt_ms"`
}

// Replica is one node's copy of a shard.
type Replica struct {
	Shard        string   `json:"shard"`
	Role         string   `json:"role"`
	Term         uint64   `json:"term"`
	AppliedIndex uint64   `json:"applied_index"`
	Voters       []string `json:"voters"`
	// Problem says why the replica cannot serve, or is "".
	Problem string `json:"problem,omitempty"`
	// CanVouch is set while the node would accept Vouch for the shard.
	CanVouch bool `json:"can_vouch,omitzero"`
}
