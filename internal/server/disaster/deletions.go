package disaster

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// shardDeletions describes the deletions after which a shard may have no sign of an id's earlier use.
type shardDeletions struct {
	// compactedPools has the Unix time of each one's purge.
	compactedPools map[string]int64
	// lineNumbers are those of their deletions, in ascending order. hasUnlistedPool says that one in the file's period has no line.
	lineNumbers     []int
	hasUnlistedPool bool
}

func (s *settlement) addTombstone(shard topology.ShardID, part *protocol.RecoveryPool) {
	s.deletions[shard] = cmp.Or(s.deletions[shard], &shardDeletions{compactedPools: map[string]int64{}})
	if part.CompactedPurgeMillis != 0 {
		s.deletions[shard].compactedPools[part.Pool] = part.CompactedPurgeMillis
	}
}

func (s *settlement) locateCompactedDeletions() {
	linesByPool, startMillis := map[string][]int{}, int64(math.MaxInt64)
	for index := range s.options.Calls {
		if call := &s.options.Calls[index]; call.Request.Operation == protocol.OperationDeletePool && (call.IsSuccess() || call.IsUncertain()) {
			linesByPool[call.Request.Pool] = append(linesByPool[call.Request.Pool], call.LineNumber)
		}
	}
	s.deletionLines = linesByPool
	for _, shard := range s.result.Shards {
		startMillis = min(startMillis, shard.KnownUntil.UnixMilli())
	}
	for _, deletions := range s.deletions {
		for pool, purgeMillis := range deletions.compactedPools {
			deletions.lineNumbers = append(deletions.lineNumbers, linesByPool[pool]...)
			deletions.hasUnlistedPool = deletions.hasUnlistedPool || linesByPool[pool] == nil && purgeMillis >= startMillis
		}
		slices.Sort(deletions.lineNumbers)
	}
}

func (deletions *shardDeletions) mayHaveCompactedBetween(firstLine, lastLine int) bool {
	index, _ := slices.BinarySearch(deletions.lineNumbers, firstLine)
	return deletions.hasUnlistedPool || index < len(deletions.lineNumbers) && deletions.lineNumbers[index] < lastLine
}

// getFirstDeletionLine is getDeletionLine for the case that the first attempt of each deletion has taken effect.
func (s *settlement) getFirstDeletionLine(pools []string) (lineNumber int) {
	for _, pool := range pools {
		if lines := s.deletionLines[pool]; len(lines) > 0 {
			lineNumber = max(lineNumber, lines[0])
		}
	}
	return lineNumber
}

// findLostEventPools collects the deleted pools of each id with an acknowledged write. No import restores their events.
func (s *settlement) findLostEventPools(groups []*callGroup) {
	s.lostEventPools = map[topology.ShardID]map[string]bool{}
	for _, shard := range s.frozenShards {
		s.lostEventPools[shard] = map[string]bool{}
	}
	for _, group := range groups {
		for _, call := range group.calls {
			if !group.isFrozen || !call.IsSuccess() {
				continue
			}
			named := listPoolNames(slices.Concat(call.Request.ListItems(), call.ListReportedItems()))
			for _, pool := range slices.Concat(group.probe.Pools, s.addAncestors(named)) {
				if s.getPool(pool).IsDeleted {
					s.lostEventPools[group.home][pool] = true
				}
			}
		}
	}
}

// listLostEventImports returns imports that must follow the tombstones, so that no event of their pools comes later.
func (s *settlement) listLostEventImports() (imports []*plannedImport) {
	for _, shard := range s.frozenShards {
		for _, pool := range slices.Sorted(maps.Keys(s.lostEventPools[shard])) {
			imports = append(imports, &plannedImport{Import: protocol.Import{LostEventPools: []string{pool}}, shard: shard})
		}
	}
	return imports
}
