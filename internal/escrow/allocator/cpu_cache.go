package allocator

import "github.com/escrowd/escrowd/internal/base/cpucache"

// An advance reads some 80 cache lines in 20 objects, and a shard's pools exceed the cache. journal/escrow-cpu.md has the gain.
const (
	// maxPrefetchDepth is the longest chain of pointers from a pool to that state.
	maxPrefetchDepth = 4
	// prefetchGroupSize pools fit in the first-level cache.
	prefetchGroupSize = 8
)

// PrefetchPool prepares the decision of a grant, which should follow within a few dozen calls.
func (allocator *Allocator) PrefetchPool(name string) {
	if pool := allocator.pools.byName[name]; pool != nil {
		cpucache.LoadObject(pool)
		cpucache.LoadObject(pool.leasePool)
		cpucache.LoadObject(pool.units)
		cpucache.LoadObject(pool.account)
	}
}

// prefetchPools loads the state of the first pools breadth first, so that the pointers to each depth have had time to arrive.
func prefetchPools(pools []*pool) {
	pools = pools[:min(len(pools), prefetchGroupSize)]
	cpucache.LoadObjects(pools)
	for depth := 1; depth <= maxPrefetchDepth; depth++ {
		for _, pool := range pools {
			pool.prefetchState(depth)
		}
	}
}

// prefetchState loads what is depth pointers away from the pool.
func (pool *pool) prefetchState(depth int) {
	switch depth {
	case 1:
		cpucache.LoadObject(pool.proof)
		cpucache.LoadSlice(pool.waiters)
		cpucache.LoadSlice(pool.decrements)
	case 2:
		cpucache.LoadObjects(pool.waiters)
		cpucache.LoadObjects(pool.decrements)
	case 3:
		for _, waiter := range pool.waiters[:min(len(pool.waiters), cpucache.MaxObjectCount)] {
			cpucache.LoadObject(waiter.call)
		}
		for _, decrement := range pool.decrements[:min(len(pool.decrements), cpucache.MaxObjectCount)] {
			cpucache.LoadObject(decrement.call)
		}
	}
	if pool.rights.PrefetchState(depth); pool.proof != nil {
		pool.proof.PrefetchState(depth - 1)
	}
}
