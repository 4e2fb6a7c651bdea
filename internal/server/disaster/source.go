package disaster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/offsite"
)

// Source is a record log that a new incarnation can inherit. The zero value is an empty one.
type Source struct {
	Log protocol.StoredLog
	// Node holds the log, unless ReadChunk is set.
	Node topology.NodeID
	// ReadChunk is like recordlog.Store.ReadRaw. A chunk must not exceed 512 KiB.
	ReadChunk func(length int64, checksum uint32) ([]byte, error)
	// ClusterVersion is that of a backup, or 0 for any before 9.
	ClusterVersion protocol.Version
	// completeAtMillis is the start of a backup's last complete pass that added records, or 0.
	completeAtMillis int64
	// lastFrameErr is set if a backup may lack its last pass.
	lastFrameErr error
	// limit is set on the result of selectSource.
	limit protocol.KnownUntilLimit
}

// ErrConsentRequired means that the best available source may lack remotely durable writes.
var ErrConsentRequired = errors.New("--accept-loss continues with the longest available log, which may lack remotely durable writes")

// selectSource returns the log that includes all others, apart from those of earlier incarnations.
func (c *Coordinator) selectSource(shard topology.ShardID, options *RecoverOptions) (*Source, error) {
	sources := c.listSources(shard, options.Sources)
	histories, err := c.removePrefixes(sources)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(histories, func(left, right Source) int { return cmp.Compare(right.Log.RecoveryNumber, left.Log.RecoveryNumber) })
	problem := c.findMissingHolder(shard, sources)
	switch {
	case len(histories) == 0 && len(options.Sources) > 0:
		histories, problem = []Source{{}}, cmp.Or(problem, "neither a node nor the backup has its records; it has lost nothing if it was never created, and otherwise needs a later backup")
	case len(histories) == 0:
		histories, problem = []Source{{}}, cmp.Or(problem, "no node has its records; if there is a backup, repeat this command with --from")
	case len(histories) > 1 && histories[0].Log.RecoveryNumber == histories[1].Log.RecoveryNumber:
		problem = fmt.Sprintf("the logs of %s and %s have diverged, so the settlement needs all of the shop's records since before that, whatever time is shown",
			c.formatSource(histories[0]), c.formatSource(histories[1]))
	case histories[0].lastFrameErr != nil:
		problem = cmp.Or(problem, fmt.Sprintf("the backup may lack its last pass: %v; use another copy of the backup", histories[0].lastFrameErr))
	}
	if problem != "" && !options.AcceptsLoss {
		return nil, fmt.Errorf("shard=%s: %s; %w", c.Cluster.FormatShard(shard), problem, ErrConsentRequired)
	}
	selected := &histories[0]
	selected.limit = c.makeKnownUntilLimit(shard, selected, sources, options)
	selected.limit.IsUnknown = selected.limit.IsUnknown || problem != ""
	return selected, c.trimToLastBatch(selected)
}

func (c *Coordinator) formatSource(source Source) string {
	if source.ReadChunk != nil {
		return fmt.Sprintf("the backup (length=%d)", source.Log.Length)
	}
	return fmt.Sprintf("node=%s (length=%d)", c.Cluster.FormatNode(source.Node), source.Log.Length)
}

// listSources returns the logs of the shard's retired incarnations, longest first.
func (c *Coordinator) listSources(shard topology.ShardID, extraSources []Source) []Source {
	sources := slices.Clone(extraSources)
	for _, node := range c.listRespondingNodes() {
		for _, log := range c.nodes[node].Logs {
			sources = append(sources, Source{Log: log, Node: node})
		}
	}
	sources = slices.DeleteFunc(sources, func(source Source) bool {
		return source.Log.Shard != shard || source.Log.Length == 0 || source.Log.RecoveryNumber >= c.Cluster.GetRecoveryNumber(shard)
	})
	slices.SortStableFunc(sources, func(left, right Source) int { return cmp.Compare(right.Log.Length, left.Log.Length) })
	return sources
}

// removePrefixes also removes a new incarnation's unfinished copy, which may be shorter than its predecessor's.
func (c *Coordinator) removePrefixes(sources []Source) (histories []Source, err error) {
	for _, source := range sources {
		if !slices.ContainsFunc(histories, func(longer Source) (hasPrefix bool) {
			hasPrefix, err = c.hasPrefix(longer, source.Log.GetEnd())
			return hasPrefix || err != nil
		}) {
			histories = append(histories, source)
		}
		if err != nil {
			return nil, err
		}
	}
	return histories, nil
}

func (c *Coordinator) hasPrefix(source Source, prefix protocol.LogPosition) (hasPrefix bool, err error) {
	if prefix.Length == source.Log.Length {
		return prefix == source.Log.GetEnd(), nil
	}
	if source.ReadChunk != nil {
		if _, err = source.ReadChunk(prefix.Length, prefix.Checksum); offsite.IsMismatch(err) {
			return false, nil
		}
		return err == nil, err
	}
	request := protocol.RecoveryRequest{Step: protocol.RecoveryStepCompareLog, Log: source.Log}
	request.Log.Length, request.Log.Checksum = prefix.Length, prefix.Checksum
	err = c.runTasks([]*task{{node: source.Node, request: request, handleReport: func(_ *task, report *protocol.RecoveryReport) error {
		hasPrefix = !report.IsMismatch
		return nil
	}}})
	return hasPrefix, err
}

// findLastHolderRecord returns the zero value if no responding node has a record of shard.
func (c *Coordinator) findLastHolderRecord(shard topology.ShardID) (last protocol.HolderRecord) {
	for _, node := range c.listRespondingNodes() {
		for _, record := range c.nodes[node].HolderRecords {
			if record.ID.Shard == shard && record.Session.Compare(last.Session) > 0 {
				last = record
			}
		}
	}
	return last
}

// findMissingHolder returns "" if sources include the copy of the shard's last recorded session, and no record can be hidden.
func (c *Coordinator) findMissingHolder(shard topology.ShardID, sources []Source) (problem string) {
	last := c.findLastHolderRecord(shard)
	for siteIndex, site := range c.Cluster.Sites {
		var missingNames []string
		respondingCount := 0
		for index, node := range site.Nodes {
			if c.nodes[topology.MakeNodeID(siteIndex, index)] != nil {
				respondingCount++
			} else if !node.IsRemoved() {
				missingNames = append(missingNames, node.Name)
			}
		}
		if siteIndex != shard.GetSiteIndex() && len(missingNames) > min(respondingCount, 1) {
			problem = fmt.Sprintf("nodes=%s do not respond, and may hold its latest off-site copy; start them and repeat this command", strings.Join(missingNames, ","))
		}
	}
	if last.Session != (protocol.CopySession{}) && !slices.ContainsFunc(sources, func(source Source) bool { return source.Log.Session.Compare(last.Session) >= 0 }) {
		return fmt.Sprintf("node=%s held its latest off-site copy, and is down or has lost it; start it on its own disk and repeat this command", c.Cluster.FormatNode(last.Holder))
	}
	if last.Session == (protocol.CopySession{}) && len(sources) > 0 && c.shouldHaveHolderRecord(shard, sources) {
		return cmp.Or(problem, "no node of another site has recorded the holder of its off-site copy; start them on their own disks and repeat this command")
	}
	return problem
}

// shouldHaveHolderRecord is false if the last recovery covers all other sites, or if a holder has no node to record it.
func (c *Coordinator) shouldHaveHolderRecord(shard topology.ShardID, sources []Source) bool {
	return slices.ContainsFunc(c.Cluster.ListShards(), func(other topology.ShardID) bool {
		return other.GetSiteIndex() != shard.GetSiteIndex() && c.Cluster.GetRecoveryNumber(other) < c.Cluster.GetRecoveryNumber(shard)
	}) && !slices.ContainsFunc(sources, func(source Source) bool {
		return source.ReadChunk == nil && source.Log.Session != protocol.CopySession{} && len(offsite.ListRecorders(c.Cluster, source.Node)) == 0
	})
}
