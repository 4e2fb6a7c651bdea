package poolview

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// maxStaleness is the greatest age, at the start of a call, of figures reported as complete.
	maxStaleness = time.Second
	// idleTimeout is how long a node or a proxy follows the changes after its last read.
	idleTimeout = 10 * time.Second
	// nodePollInterval is twice a proxy's, because the polls of a site's nodes are most of the cost of idle tables.
	nodePollInterval = 200 * time.Millisecond
	// siteTimeout bounds a request inside a site.
	siteTimeout = time.Second
	// remoteTimeout bounds a request that may cross sites. It outlasts a leader election.
	remoteTimeout = 2 * time.Second
	// statusTimeout bounds a read's wait for a newer reading, and for a pool's origin.
	statusTimeout = time.Second
	// These bound a read's wait for a table that is loading.
	statusLoadTimeout = 3 * time.Second
	listLoadTimeout   = 8 * time.Second
	// originLookupRate bounds the unknown names per second that a node looks up at their origins.
	originLookupRate = 100
)

// View is one node's view of all pools. It is safe for concurrent use.
type View struct {
	backend *MapTracker
	// selectors are those of audits, by site. A stored slice is immutable.
	selectors  atomic.Pointer[[]*aggregatorSelector]
	auditLimit readLimit

	table         *Table
	originLookups *rate.Limiter
	// createdPools is the set of the pools that this node has created within maxStaleness.
	createdPools sync.Map
	// These are the times of this node's last creation and deletion.
	createdAt, deletedAt LatestTime
}

// New returns the view of node. It sends nothing until it is read.
func New(backend Backend, node topology.NodeID) *View {
	view := &View{backend: NewMapTracker(backend, 0), auditLimit: newReadLimit(viewPageCount, viewQueueTimeout), originLookups: rate.NewLimiter(originLookupRate, originLookupRate)}
	view.selectors.Store(new([]*aggregatorSelector))
	view.table = newClusterCopy(view.backend, node.GetSiteIndex(), func(cluster *topology.Cluster, siteIndex int) *aggregatorSelector {
		selector := newAggregatorSelector(cluster, siteIndex)
		selector.follower = &node
		return selector
	})
	return view
}

// GetTable returns the node's table.
func (view *View) GetTable() *Table { return view.table }

// getSelectors returns the selectors of the sites of cluster.
func (view *View) getSelectors(cluster *topology.Cluster) []*aggregatorSelector {
	for {
		selectors := view.selectors.Load()
		if len(*selectors) >= len(cluster.Sites) {
			return (*selectors)[:len(cluster.Sites)]
		}
		view.selectors.CompareAndSwap(selectors, new(append(slices.Clip(*selectors), newAggregatorSelector(cluster, len(*selectors)))))
	}
}

// RecordCreation makes later reads of this view show a pool that was just created.
func (view *View) RecordCreation(pool string) {
	view.createdAt.SetToNow()
	if _, isRecorded := view.createdPools.LoadOrStore(pool, nil); !isRecorded {
		time.AfterFunc(maxStaleness, func() { view.createdPools.Delete(pool) })
	}
}

// RecordDeletion makes later reads of this view omit a pool that was just deleted.
func (view *View) RecordDeletion(pool string) {
	view.table.recordDeletion(pool)
	view.deletedAt.SetToNow()
}

// GetPool returns a pool's status. The code is CodeOK, CodePoolNotFound or CodeHomeUnreachable.
func (view *View) GetPool(pool string) (PoolStatus, protocol.Code) {
	distribution, code := view.GetDistribution(pool)
	return distribution.PoolStatus, code
}

// GetDistribution is GetPool with the rights of each site.
func (view *View) GetDistribution(pool string) (Distribution, protocol.Code) {
	notBefore := GetOldestCompleteTime()
	calledAt := notBefore.Add(maxStaleness)
	if view.isNewPool(pool) { // A script that creates a pool and sells from it thus sees those sales.
		notBefore = calledAt
		view.table.waitForReading(notBefore, calledAt.Add(statusTimeout))
	}
	distribution, code := view.table.GetPool(pool, notBefore)
	if distribution.hasUnconfirmedOpening {
		view.table.waitForAnyReading(calledAt)
		distribution, code = view.table.GetPool(pool, notBefore)
	}
	if distribution.Complete || code == protocol.CodePoolNotFound {
		return distribution, code
	}
	if code != protocol.CodeOK {
		return view.findUnknownPool(pool, calledAt)
	}
	view.table.waitForReading(notBefore, calledAt.Add(statusLoadTimeout))
	return view.table.GetPool(pool, notBefore)
}

// findUnknownPool needs a reading of the origin from after calledAt, so that "not found" is never stale. A lookup is the
// quickest. Calls beyond originLookupRate wait for the table's next reading, which costs no message.
func (view *View) findUnknownPool(pool string, calledAt time.Time) (Distribution, protocol.Code) {
	var origin protocol.PoolCounters
	isLookedUp := view.originLookups.Allow()
	if isLookedUp {
		query, report := &protocol.Query{Shard: view.backend.GetCluster().GetOrigin(pool), Pools: []string{pool}}, newTotals(nil)
		report.addResponse(executeWithin(view.backend, statusTimeout, protocol.Request{Operation: protocol.OperationReadPools, Query: query})[0])
		if origin = report.pools[pool]; origin.Deleted || report.complete && origin.Pool == "" {
			return Distribution{}, protocol.CodePoolNotFound
		}
	}
	notBefore, deadline := calledAt.Add(-maxStaleness), calledAt.Add(statusLoadTimeout)
	for _, awaitedTime := range []time.Time{notBefore, time.Now()} {
		view.table.waitForReading(awaitedTime, deadline)
		hasEveryPool := view.table.hasEveryPoolOf(calledAt)
		if distribution, code := view.table.GetPool(pool, notBefore); code != protocol.CodeHomeUnreachable || isLookedUp && origin.Pool == "" {
			return distribution, code
		} else if hasEveryPool && !isLookedUp {
			return Distribution{}, protocol.CodePoolNotFound
		}
	}
	if origin.Pool == "" {
		return Distribution{}, protocol.CodeHomeUnreachable
	}
	status := makePoolStatus(origin, origin.Free, false, 0)
	view.table.setClosure(&status, calledAt)
	return Distribution{PoolStatus: status}, protocol.CodeOK
}

// WaitForList waits, within a timeout, until the table is current enough for a list that starts now. It returns the
// parameter of Table.VisitPools.
func (view *View) WaitForList(filter PoolFilter) (notBefore time.Time, hasWaited bool) {
	notBefore = GetOldestCompleteTime()
	if filter.SelectsDeleted { // The table may have no row yet of a pool that this node has deleted.
		notBefore = view.deletedAt.GetLater(notBefore)
	} else if len(filter.Names) == 0 || slices.ContainsFunc(filter.Names, view.isNewPool) {
		notBefore = view.createdAt.GetLater(notBefore)
	}
	return notBefore, view.table.waitForReading(notBefore, time.Now().Add(listLoadTimeout))
}

func (view *View) isNewPool(pool string) bool {
	_, isNew := view.createdPools.Load(pool)
	return isNew
}

// ListPools returns the selected pools.
func (view *View) ListPools(filter PoolFilter) PoolPage {
	var pools []PoolStatus
	notBefore, _ := view.WaitForList(filter)
	page := view.table.VisitPools(filter, notBefore, func(pool *Distribution) { pools = append(pools, pool.PoolStatus) })
	page.Pools = pools
	return page
}
