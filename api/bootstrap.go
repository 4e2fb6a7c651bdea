package api

// BootstrapStatus is the progress of a cluster's creation.
type BootstrapStatus struct {
	// Complete is set once every shard has been created.
	Complete bool           `json:"complete"`
	Pending  []PendingShard `json:"pending"`
}

// PendingShard is a shard that is not yet known to have been created.
type PendingShard struct {
	Shard   string `json:"shard"`
	Problem string `json:"problem"`
}
