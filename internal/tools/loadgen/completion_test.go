package loadgen

import (
	"strings"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

func TestCompletionLimitOmitsEveryWait(t *testing.T) {
	const responseDelay, confirmDelay = 30 * time.Millisecond, 10 * time.Millisecond
	site := &mockSite{}
	generator := startGenerator(t, 200, 0.1, func(exchange *fasthttp.RequestCtx) {
		time.Sleep(responseDelay)
		if path, isConfirm := strings.CutSuffix(string(exchange.Path()), "/confirm"); isConfirm {
			body, _ := site.grantUnits(document{ID: strings.TrimPrefix(path, "/v1/grants/"), Pool: "test-0", Quantity: 1})
			exchange.SetBodyString(body)
		} else {
			site.handleRequest(exchange)
		}
	})
	generator.config.Target.Cluster.Sites[0].ShardCount = 4
	attempts := generator.config.Plan.Attempts
	expectedLimits := map[topology.ShardID]time.Duration{}
	for index := range attempts {
		attempts[index].FollowUp, attempts[index].FollowUpDelay = workload.FollowUpConfirm, confirmDelay
		home, err := generator.config.Target.Cluster.GetHomeShard(generator.getID(index))
		if err != nil {
			t.Fatal(err)
		}
		expectedLimits[home] = attempts[index].Arrival + confirmDelay
	}
	completion := &generator.SendTraffic(time.Minute).Completion
	var responseCount int64
	for home, limit := range expectedLimits {
		shard := completion.Shards[home]
		if responseCount += shard.ResponseCount; shard.Limit != limit || shard.LastResponse < limit+2*responseDelay || shard.LongestWait < responseDelay {
			t.Errorf("shard=%v: completion=%+v, expected limit=%v and two waits of %v after it", home, shard, limit, responseDelay)
		}
	}
	if expected := int64(2 * len(attempts)); len(expectedLimits) < 2 || responseCount != expected || completion.Actual.GetCount() != expected {
		t.Errorf("shard_count=%d response_count=%d, expected several shards and %d responses", len(expectedLimits), responseCount, expected)
	}
}

func TestMergedCompletionKeepsTheLatestTimes(t *testing.T) {
	var first, second Completion
	first.addRequest(&request{scheduledAt: 5 * time.Second}, homeShard{1, true}, 6*time.Second, true)
	second.addRequest(&request{scheduledAt: time.Second}, homeShard{1, true}, 4*time.Second, true)
	second.addRequest(&request{}, homeShard{2, true}, time.Second, false)
	second.addRequest(&request{}, homeShard{}, time.Second, false)
	first.merge(&second)
	if expected := (ShardCompletion{2, 6 * time.Second, 5 * time.Second, 3 * time.Second}); first.Shards[1] != expected {
		t.Errorf("shard=%+v, expected %+v", first.Shards[1], expected)
	}
	if len(first.Shards) != 2 || first.Shards[2].LastResponse != InfiniteWait || first.Actual.UnansweredCount != 2 || first.Limit.GetCount() != 4 {
		t.Errorf("completion=%+v, expected two shards and two unanswered requests of four", first)
	}
}
