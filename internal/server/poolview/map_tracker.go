package poolview

import (
	"sync/atomic"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// MapTracker is a Backend whose GetCluster has only the shards that may serve. The configuration can lack some of them,
// and lists others before they are created, so the tracker follows the map version in the shards' reports. See
// spec/growth.md.
type MapTracker struct {
	Backend
	version atomic.Uint32
}

// NewMapTracker starts from a version that is known to be committed, or is that of the reader's site.
func NewMapTracker(backend Backend, version uint32) *MapTracker {
	tracker := &MapTracker{Backend: backend}
	tracker.version.Store(version)
	return tracker
}

// GetCluster returns the configured part of the newest reported map.
func (tracker *MapTracker) GetCluster() *topology.Cluster {
	return tracker.Backend.GetCluster().LimitToMapVersion(tracker.version.Load())
}

// RecordVersion must get the MapVersion of each report before the report is used.
func (tracker *MapTracker) RecordVersion(version uint32) {
	for known := tracker.version.Load(); version > known && !tracker.version.CompareAndSwap(known, version); {
		known = tracker.version.Load()
	}
}

// ReadAllShards calls read until no report names a newer map than the one that it started with. It returns false if the
// configuration lacks that map, so that read may have missed a shard.
func (tracker *MapTracker) ReadAllShards(read func(cluster *topology.Cluster)) (isMapCurrent bool) {
	for {
		cluster := tracker.GetCluster()
		read(cluster)
		if failpoint.IsEnabled("read_ignores_map_version") {
			return true
		}
		if version := cluster.GetMapVersion(); tracker.version.Load() == version {
			return true
		} else if tracker.Backend.GetCluster().GetMapVersion() == version {
			return false
		}
	}
}
