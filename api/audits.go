package api

// Audit is a pool's conservation equation, read from every shard. It is exact once the pool is idle.
type Audit struct {
	Name      string `json:"name"`
	Limit     int64  `json:"limit"`
	Allocated int64  `json:"allocated"`
	Held      int64  `json:"held"`
	Free      int64  `json:"free"`
	InFlight  int64  `json:"in_flight"`
	// Quarantined is the units that retired shards may have sold. It is negative if they had freed or added units that others hold.
	Quarantined int64 `json:"quarantined,omitzero"`
	// Complete is set if every shard responded, no release that a cut interrupted is unsettled, and rights did not
	// move too fast for a consistent reading.
	Complete bool `json:"complete"`
	// Balanced is set if the audit is complete, Free + InFlight + Allocated + Quarantined = Limit with no negative term, and no shard
	// has received more than was sent to it.
	Balanced bool `json:"balanced"`
	// Shards is set only by Client.AuditPool.
	Shards []ShardAudit `json:"shards,omitempty"`
}

// ShardAudit is one shard's part of an Audit. Its Allocated may be negative, because a shard can free
// units that another shard granted.
type ShardAudit struct {
	Shard     string `json:"shard"`
	Site      string `json:"site"`
	Reachable bool   `json:"reachable"`
	Allocated int64  `json:"allocated"`
	Held      int64  `json:"held"`
	Free      int64  `json:"free"`
}

// AuditList holds audits, sorted by name.
type AuditList struct {
	Audits []Audit `json:"audits"`
	// Complete is false if an audit is incomplete, or pools may be missing.
	Complete          bool     `json:"complete"`
	UnreachableShards []string `json:"unreachable_shards,omitempty"`
	// NextCursor continues a page of the HTTP API. Client.AuditPools follows it to the end.
	NextCursor string `json:"next_cursor,omitempty"`
}
