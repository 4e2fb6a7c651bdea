package proof

import "github.com/escrowd/escrowd/internal/base/cpucache"

// PrefetchState loads into the processor's cache what Advance reads depth pointers away from the pool.
func (pool *Pool) PrefetchState(depth int) {
	switch depth {
	case 1:
		cpucache.LoadObject(pool.leases)
		cpucache.LoadSlice(pool.sources)
		cpucache.LoadSlice(pool.subscribers)
	case 2:
		cpucache.LoadObjects(pool.subscribers)
	}
	if depth > 1 {
		pool.leases.PrefetchState(depth - 1)
	}
}
