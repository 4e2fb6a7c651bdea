package api

// BootstrapStatus is the progress of a cluster's creation.
type BootstrapStatus struct {
	// Complete is set once every shard has been created.
	Complete bool           `json:"complete"`
	Pending  []PendingShard `json:"pending"`
	// MapVersion is that of the responding node's configuration. Complete says nothing about later shards.
	MapVersion uint32 `json:"map_version,omitzero"`
}

// PendingShard is a shard that is not yet known to have been created.
type PendingShard struct {
	Shard   string `json:"shard"`
	Problem string `json:"problem"`
}
