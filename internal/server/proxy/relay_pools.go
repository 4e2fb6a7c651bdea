package proxy

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/escrowd/escrowd/internal/server/httpapi"
	"github.com/escrowd/escrowd/internal/server/poolview"
)

// poolTable is the proxy's copy of a node's table. It gives only complete responses, and leaves all others to a node.
type poolTable struct {
	follower       poolFollower
	table          *poolview.Table
	lists          *httpapi.PoolListWriter
	localReadCount atomic.Int64
	// These are the times of the last creation and deletion through this proxy.
	createdAt, deletedAt poolview.LatestTime
}

func newPoolTable(registry prometheus.Registerer) *poolTable {
	pools := &poolTable{}
	registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "escrowd_proxy_local_reads_total", Help: "Status and list calls that the proxy served from its own table.",
	}, func() float64 { return float64(pools.localReadCount.Load()) }))
	pools.table = poolview.NewFollower(pools.follower.fetchChanges)
	pools.lists = httpapi.NewPoolListWriter(pools.table)
	return pools
}

func (pools *poolTable) writeStatus(exchange *httpapi.Exchange, notBefore time.Time) (isWritten bool) {
	status, _ := pools.table.GetPool(exchange.GetParameter(), notBefore)
	if status.Complete {
		exchange.WritePoolStatus(&status)
	}
	return status.Complete
}

func (pools *poolTable) writeList(exchange *httpapi.Exchange, notBefore time.Time) (isWritten bool) {
	filter, err := exchange.ParsePoolFilter()
	notBefore = pools.createdAt.GetLater(notBefore)
	return err == nil && pools.table.IsCompleteSince(notBefore) && pools.lists.WriteList(exchange, filter, notBefore)
}

// handlePool serves every method of /v1/pools/{pool}.
func (relay *relay) handlePool(exchange *httpapi.Exchange, route *httpapi.Route, upstream *upstream) {
	if route.Method == http.MethodGet {
		relay.readPools(exchange, route, upstream, relay.pools.writeStatus)
		return
	}
	if relay.relayRequest(exchange, route, upstream); exchange.GetRequestCtx().Response.StatusCode() >= http.StatusBadRequest {
		return
	}
	if route.Method == http.MethodDelete {
		relay.pools.deletedAt.SetToNow()
	} else {
		relay.pools.createdAt.SetToNow()
	}
}

func (relay *relay) handlePoolList(exchange *httpapi.Exchange, route *httpapi.Route, upstream *upstream) {
	relay.readPools(exchange, route, upstream, relay.pools.writeList)
}

func (relay *relay) readPools(exchange *httpapi.Exchange, route *httpapi.Route, upstream *upstream, writeLocally func(*httpapi.Exchange, time.Time) bool) {
	if upstream.mayReadLocally() {
		if relay.pools.follower.offerUpstream(upstream); writeLocally(exchange, relay.pools.deletedAt.GetLater(poolview.GetOldestCompleteTime())) {
			relay.pools.localReadCount.Add(1)
			return
		}
	}
	relay.relayRequest(exchange, route, upstream)
}
