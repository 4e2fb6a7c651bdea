package eventfeed

import (
	"errors"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// ErrEndUnknown refuses api.CursorNow, because a cursor that found a shard's end later would skip its events until then.
var ErrEndUnknown = errors.New("the end of the feed is unknown while a shard of the site does not respond")

// seekEnd moves to the end of every shard.
func (builder *pageBuilder) seekEnd() (err error) {
	backend := builder.feed.backend
	isMapCurrent := backend.ReadAllShards(func(cluster *topology.Cluster) {
		shards := builder.listShards(cluster)
		requests, responses, completed := make([]protocol.Request, len(shards)), make([]protocol.Response, len(shards)), make(chan int, len(shards))
		for index, shard := range shards {
			requests[index] = protocol.Request{Operation: protocol.OperationReadEvents, Query: &protocol.Query{Shard: shard, Position: protocol.EndPosition}}
		}
		backend.Submit(requests, responses, completed)
		for range requests {
			if index := <-completed; responses[index].Code == protocol.CodeOK {
				backend.RecordVersion(responses[index].Report.MapVersion)
				page := responses[index].Report.Events
				builder.positions[index] = shardPosition{page.NextPosition, page.RecoveredAtMillis}
			} else {
				err = ErrEndUnknown
			}
		}
	})
	if !isMapCurrent {
		return ErrEndUnknown
	}
	return err
}
