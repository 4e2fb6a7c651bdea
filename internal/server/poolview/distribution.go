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

// GetDistributions omits the deleted pools, and those of which the table has no record.
func (view *View) GetDistributions(pools []string) (distributions []Distribution) {
	table, notBefore := view.table, GetOldestCompleteTime()
	table.waitForReading(notBefore, time.Now().Add(statusLoadTimeout))
	siteCount := len(view.backend.GetCluster().Sites)
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	for _, pool := range pools {
		figures := table.findFigures(pool)
		status, code := table.makeRowReader(notBefore).readStatus(figures)
		if code != protocol.CodeOK {
			continue
		}
		shares := make([]SiteShare, siteCount)
		for index := range shares {
			site := table.coverage.getSite(index)
			if shares[index].Complete = site.isComplete && !site.readAt.Before(notBefore); index < len(figures.FreeBySite) {
				shares[index].Free = figures.FreeBySite[index]
			}
		}
		distributions = append(distributions, Distribution{status, shares})
	}
	return distributions
}
