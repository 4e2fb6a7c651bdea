package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestOversizedRequestIsRefusedWithoutDrainingOtherSites(t *testing.T) {
	const pool, limit, soldUnits, siteCount = "show", 60_000, 90, 3
	simulator := New(Config{Seed: 1, ShardCounts: []int{8, 8, 8}})
	simulator.WaitUntilReady()
	simulator.Execute(0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: pool, Quantity: limit})
	for index := range soldUnits {
		simulator.Execute(0, protocol.Request{Operation: protocol.OperationGrant, ID: simulator.MakeID(index % siteCount), Pool: pool, Quantity: 1})
	}
	simulator.RunFor(5 * time.Second)

	call := simulator.Execute(0, protocol.Request{Operation: protocol.OperationGrant, ID: simulator.MakeID(0), Pool: pool, Quantity: limit - soldUnits + 1})
	var remoteUnits int64
	for _, id := range simulator.cluster.ListShards() {
		if id.GetSiteIndex() != 0 {
			remoteUnits += simulator.GetFreeUnits(id, pool)
		}
	}
	if call.Response.Code != protocol.CodeSoldOut || remoteUnits < limit/2 {
		t.Errorf("call=%v left remoteUnits=%d, expected sold_out and at least %d", call, remoteUnits, limit/2)
	}
	if err := simulator.Finish(); err != nil {
		t.Error(err)
	}
}
