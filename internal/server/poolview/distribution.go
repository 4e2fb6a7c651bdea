package poolview

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// Distribution is a pool's status with the rights of each site, by site index.
type Distribution struct {
	PoolStatus
	Sites []SiteShare
	// AwaitsSettlement is set while a recovered shard may lack writes of any pool. Complete is then false.
	AwaitsSettlement bool
	// hasUnconfirmedOpening is that of saleReader.
	hasUnconfirmedOpening bool
}

// SiteShare holds one site's rights. Unless Complete is set, Free is old or omits some shards.
type SiteShare struct {
	Name     string
	Free     int64
	Complete bool
	// Weight is from the latest placement call. It is 0 for every site while the units follow demand.
	Weight int64
}

// limitSharesToAvailable makes the complete shares add up to at most Available. Units that moved between the readings of
// two shards are in both, so the excess comes off the largest shares, where it is the smallest error.
func (distribution *Distribution) limitSharesToAvailable() {
	for {
		var largest *SiteShare
		excess := -distribution.Available
		for index := range distribution.Sites {
			if share := &distribution.Sites[index]; share.Complete {
				if excess += share.Free; largest == nil || share.Free > largest.Free {
					largest = share
				}
			}
		}
		if excess <= 0 || largest == nil || largest.Free <= 0 {
			return
		}
		largest.Free -= min(excess, largest.Free)
	}
}

// GetDistributions omits the deleted pools, and those of which the table has no record.
func (view *View) GetDistributions(pools []string) (distributions []Distribution) {
	notBefore := GetOldestCompleteTime()
	view.table.waitForReading(notBefore, time.Now().Add(statusLoadTimeout))
	for _, pool := range pools {
		if distribution, code := view.table.GetPool(pool, notBefore); code == protocol.CodeOK {
			distributions = append(distributions, distribution)
		}
	}
	return distributions
}
