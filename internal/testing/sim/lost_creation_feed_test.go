package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// The frozen origin learns the pool's sale from the survivors, before the settlement restores the creation.
func TestFeedHasALostCreationBeforeThePoolsClose(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	scenario.cluster.EventRetention = time.Hour
	pool := "lost"
	for index := 0; scenario.cluster.GetOrigin(pool).GetSiteIndex() != 0; index++ {
		pool = fmt.Sprint("lost-", index)
	}
	scenario.RunFor(witnessDelay)
	scenario.dropCopyMessages(0)
	scenario.createPoolAt(1, pool, 10)
	scenario.RunFor(time.Second)
	scenario.network.observePacket = nil
	scenario.replaceSite(0)
	scenario.expectCode(protocol.CodeOK, 1, makeSaleCall(protocol.OperationClosePool, pool, "close", scenario.cluster.GetBroker(pool, 1)))
	scenario.settle(makeFile())
	scenario.feed = newFeedConsumer()
	scenario.readFeedsToEnd()
	call := scenario.feed.sales[pool].LastCall
	scenario.require(call != nil && call.IsClose(), "the feed ends with call=%+v, expected the close", call)
}
