package broker

import "github.com/escrowd/escrowd/internal/base/cpucache"

// PrefetchState loads into the processor's cache what Advance reads depth pointers away from the pool.
func (pool *Pool) PrefetchState(depth int) {
	switch depth {
	case 1:
		cpucache.LoadObject(pool.Account)
		cpucache.LoadSlice(pool.inbound)
		cpucache.LoadSlice(pool.outbound)
	case 2:
		cpucache.LoadSlice(pool.Account.GetLinks())
	case 3:
		cpucache.LoadObjects(pool.Account.GetLinks())
	}
}
