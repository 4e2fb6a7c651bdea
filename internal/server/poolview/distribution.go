package poolview

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// Distribution is a pool's status with the rights of each site, by site index.
type Distribution struct {
	PoolStatus
	Sites []SiteShare
}

// SiteShare holds one site's rights. Unless Complete is set, Free is old or omits some shards.
type SiteShare struct {
	Free     int64
	Complete bool
}

// GetDistributions reads pools from the caches that GetPool uses. It omits the deleted ones, and
// those of which no reachable shard has a record.
func (view *View) GetDistributions(pools []string) (distributions []Distribution) {
	notBefore := time.Now().Add(-maxStaleness)
	view.prefetchPools(pools, notBefore)
	for _, pool := range pools {
		readings := view.readSites(nil, pool, notBefore)
		if origin := &readings[view.backend.GetCluster().GetOrigin(pool).GetSiteIndex()]; origin.counters.Pool == "" {
			origin.complete = false // The pool is newer than this reading, which lacks its limit.
		}
		status, code := sumReadings(readings, notBefore)
		if code != protocol.CodeOK {
			continue
		}
		distribution := Distribution{PoolStatus: status}
		for _, reading := range readings {
			distribution.Sites = append(distribution.Sites, SiteShare{reading.counters.Free, reading.complete})
		}
		distributions = append(distributions, distribution)
	}
	return distributions
}
