package loadgen

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Completion describes when the final responses came, in time since the start. That of a request without one is InfiniteWait.
type Completion struct {
	// Limit holds the times that the same responses would have had if no request had waited.
	Actual, Limit Histogram
	// Shards is keyed by the home shard of the request's id. It omits attempts that never obtained their adaptive id.
	Shards map[topology.ShardID]ShardCompletion
}

// ShardCompletion describes the requests whose ids have one home shard.
type ShardCompletion struct {
	ResponseCount                    int64
	LastResponse, Limit, LongestWait time.Duration
}

// homeShard is unknown for an attempt without an id.
type homeShard struct {
	id      topology.ShardID
	isKnown bool
}

// findHomeShard takes the id that the last try sent, or "" if it sent none.
func (generator *Generator) findHomeShard(request *request, id string) homeShard {
	if id == "" && generator.needsAdaptiveID(request.attempt) && generator.ids[request.attemptIndex].Load() == nil {
		return homeShard{}
	} else if id == "" {
		id = generator.getID(request.attemptIndex)
	}
	shard, err := generator.config.Target.Cluster.GetHomeShard(id)
	return homeShard{shard, err == nil}
}

func (completion *Completion) addRequest(request *request, home homeShard, end time.Duration, isAnswered bool) {
	added := ShardCompletion{LastResponse: InfiniteWait, LongestWait: InfiniteWait, Limit: request.scheduledAt - request.earlierWaits}
	if isAnswered {
		added.ResponseCount, added.LastResponse, added.LongestWait = 1, end, end-request.scheduledAt
	}
	completion.Actual.Record(added.LastResponse)
	completion.Limit.Record(added.Limit)
	if home.isKnown {
		completion.mergeShard(home.id, added)
	}
}

func (completion *Completion) mergeShard(id topology.ShardID, added ShardCompletion) {
	if completion.Shards == nil {
		completion.Shards = map[topology.ShardID]ShardCompletion{}
	}
	shard := completion.Shards[id]
	completion.Shards[id] = ShardCompletion{
		ResponseCount: shard.ResponseCount + added.ResponseCount, LastResponse: max(shard.LastResponse, added.LastResponse),
		Limit: max(shard.Limit, added.Limit), LongestWait: max(shard.LongestWait, added.LongestWait),
	}
}

func (completion *Completion) merge(other *Completion) {
	completion.Actual.Merge(&other.Actual)
	completion.Limit.Merge(&other.Limit)
	for id, added := range other.Shards {
		completion.mergeShard(id, added)
	}
}
