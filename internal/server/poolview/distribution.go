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
		if distribution, code := makeDistribution(readings, notBefore); code == protocol.CodeOK {
			distributions = append(distributions, distribution)
		}
	}
	return distributions
}

func makeDistribution(readings []reading, notBefore time.Time) (Distribution, protocol.Code) {
	status, code := sumReadings(readings, notBefore)
	shares := make([]SiteShare, len(readings))
	for siteIndex, reading := range readings {
		shares[siteIndex] = SiteShare{reading.counters.Free, reading.complete}
	}
	return Distribution{status, shares}, code
}
