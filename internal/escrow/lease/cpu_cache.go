package lease

import "github.com/escrowd/escrowd/internal/base/cpucache"

// PrefetchState loads into the processor's cache what Advance reads depth pointers away from the pool.
func (pool *Pool) PrefetchState(depth int) {
	switch depth {
	case 1:
		cpucache.LoadSlice(pool.inputs)
		cpucache.LoadSlice(pool.holders)
	case 2:
		for index := range min(len(pool.holders), cpucache.MaxObjectCount) {
			cpucache.LoadSlice(pool.holders[index].grants)
		}
	}
}
