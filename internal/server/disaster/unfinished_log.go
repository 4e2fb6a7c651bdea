package disaster

import (
	"fmt"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// A source can fail while a new incarnation copies it. That incarnation cannot truncate its log, and has decided nothing.
// It is retired in turn, and its whole batches are a source for the next.

// canContinue reports whether source has the records that shard has copied. If not, it needs consent to give them up.
func (c *Coordinator) canContinue(shard topology.ShardID, copied protocol.StoredLog, source *Source, options *RecoverOptions) (hasPrefix bool, err error) {
	if hasPrefix = copied.Length == 0; !hasPrefix && copied.Length <= source.Log.Length {
		hasPrefix, err = c.hasPrefix(*source, copied.GetEnd())
	}
	if err == nil && !hasPrefix && !options.AcceptsLoss {
		err = fmt.Errorf("shard=%s: it has begun to inherit a log that is no longer available; start the node that had it, or repeat the earlier --from; %w",
			c.Cluster.FormatShard(shard), ErrConsentRequired)
	}
	return hasPrefix, err
}

// trimToLastBatch shortens the log of an incarnation that was retired while it copied. A log of a format without digests stays whole.
func (c *Coordinator) trimToLastBatch(source *Source) error {
	if !source.Log.EndsWithoutDigest || source.Log.RecoveryNumber == 0 {
		return nil
	}
	log, read := source.Log, source.Log
	read.Length, read.Checksum = 0, recordlog.GetEmptyChecksum()
	request := protocol.RecoveryRequest{Step: protocol.RecoveryStepReadLog, Log: read}
	return c.runTasks([]*task{{node: source.Node, request: request, handleReport: func(current *task, report *protocol.RecoveryReport) error {
		if len(report.Chunk) == 0 {
			return nil
		}
		all, digested := recordlog.TrimChunk(report.Chunk, log.Length)
		if digested.Chunk != nil {
			source.Log.Length, source.Log.Checksum = digested.Length, digested.Checksum
		}
		if request.Log.Length, request.Log.Checksum = all.Length, all.Checksum; all.Chunk != nil && all.Length < log.Length {
			current.request = request
		}
		return nil
	}}})
}
