package dashboard

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/escrowd/escrowd/internal/server/poolview"
)

// catalogLifetime lets all viewers share one sort of the pools.
const catalogLifetime = time.Second

type catalog struct {
	// names is ordered by the fraction sold, so that sold-out pools stay in view.
	names []string
	// rates holds the attempts per second of the pools that have any.
	rates      map[string]float64
	isComplete bool
}

// catalogSorter orders the pools of the node's table.
type catalogSorter struct {
	listPools func(poolview.PoolFilter) poolview.PoolPage

	mutex    sync.Mutex
	sorted   catalog
	sortedAt time.Time
}

func (sorter *catalogSorter) getCatalog() catalog {
	sorter.mutex.Lock()
	defer sorter.mutex.Unlock()
	if time.Since(sorter.sortedAt) < catalogLifetime {
		return sorter.sorted
	}
	if page := sorter.listPools(poolview.PoolFilter{}); page.IsOverloaded {
		sorter.sorted.isComplete = false
	} else {
		sorter.sorted = makeCatalog(page)
	}
	sorter.sortedAt = time.Now()
	return sorter.sorted
}

func makeCatalog(page poolview.PoolPage) catalog {
	getSoldFraction := func(pool *poolview.PoolStatus) float64 { return float64(pool.Allocated) / float64(max(pool.Limit, 1)) }
	slices.SortFunc(page.Pools, func(left, right poolview.PoolStatus) int {
		return cmp.Or(cmp.Compare(getSoldFraction(&right), getSoldFraction(&left)), cmp.Compare(left.Name, right.Name))
	})
	sorted := catalog{names: make([]string, len(page.Pools)), rates: map[string]float64{}, isComplete: page.Complete}
	for index, pool := range page.Pools {
		if sorted.names[index] = pool.Name; pool.AttemptRate > 0 {
			sorted.rates[pool.Name] = pool.AttemptRate
		}
	}
	return sorted
}
