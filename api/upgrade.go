package api

// UpgradeResult is the response to the finalization of an upgrade.
type UpgradeResult struct {
	// ClusterVersion is the version that every node has saved.
	ClusterVersion int `json:"cluster_version"`
}
