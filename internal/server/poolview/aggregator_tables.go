package poolview

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// aggregatorIdleTimeout outlasts the gap between two requests of a follower.
	aggregatorIdleTimeout = 3 * time.Second
	// remoteChangesTimeout lets a node whose own site hangs load another site's table within statusLoadTimeout.
	remoteChangesTimeout = 1500 * time.Millisecond
)

// The age of a shard's heartbeats, the interval of sitePolicy, nodePollInterval, and one inter-site round trip add up to
// the age of a node's figures, which must stay below maxStaleness. Table.readNextRound hides the interval of shardPolicy.
var (
	shardPolicy = pollPolicy{interval: 200 * time.Millisecond, idleTimeout: aggregatorIdleTimeout, maxRequestCount: 1, failureTimeout: siteTimeout, maxLoadAttempts: 1}
	sitePolicy  = pollPolicy{
		interval: 200 * time.Millisecond, idleTimeout: aggregatorIdleTimeout, maxRequestCount: 4, failureTimeout: remoteChangesTimeout, maxLoadAttempts: aggregatorCandidateCount,
	}
)

// newSiteTable returns the table that sums the shards of one site.
func newSiteTable(backend *MapTracker, siteIndex int) *Table {
	table := newTable(shardPolicy)
	table.writer, table.gate = newRowSummer(table, false), &siteUpkeep
	table.followMap(backend, coverShards, func(cluster *topology.Cluster) {
		for index := len(table.sources); index < cluster.Sites[siteIndex].ShardCount; index++ {
			table.sources = append(table.sources, &source{index: index, fetch: func(since protocol.ChangePosition) *protocol.ChangePage {
				query := &protocol.Query{Shard: topology.MakeShardID(siteIndex, index), Since: &since}
				return getChanges(executeWithin(backend, siteTimeout, protocol.Request{Operation: protocol.OperationReadChanges, Query: query})[0])
			}})
		}
	})
	return table
}

// readNextRound is ReadChanges after the last page of every source's next poll, so that the page leaves while it is newest. A reader
// that is behind does not wait.
func (table *Table) readNextRound(since protocol.ChangePosition) *protocol.ChangePage {
	receivedAt := time.Now()
	if since.Epoch == table.epoch && since.NextIndex == 0 {
		table.waitUntil(receivedAt.Add(table.policy.interval*3/2), func() bool {
			return !slices.ContainsFunc(table.sources, func(polled *source) bool {
				return !polled.isFailing && (!polled.isCurrent || polled.lastSentAt.Before(receivedAt))
			})
		})
	}
	return table.readPage(since, receivedAt)
}

// relayChanges is ReadChanges as soon as the table has something new, so that a relay adds no poll interval to the age.
func (table *Table) relayChanges(since protocol.ChangePosition) *protocol.ChangePage {
	receivedAt := time.Now()
	if since.Epoch == table.epoch && since.NextIndex == 0 {
		table.waitUntil(receivedAt.Add(table.policy.interval*3/2), func() bool { return table.rows.version > since.Version })
	}
	page := table.readPage(since, receivedAt)
	page.IsLongPoll = true
	return page
}

// newClusterTable returns the table that sums ownSite, which is the site at ownSiteIndex, and the tables of all other sites.
func newClusterTable(backend *MapTracker, ownSiteIndex int, ownSite *Table) *Table {
	table := newTable(sitePolicy)
	table.writer = newRowSummer(table, true)
	table.followMap(backend, coverSites, func(cluster *topology.Cluster) {
		for index := len(table.sources); index < len(cluster.Sites); index++ {
			added := &source{index: index, siteName: cluster.Sites[index].Name, fetch: ownSite.readNextRound}
			if index != ownSiteIndex {
				selector := newAggregatorSelector(cluster, index)
				added.fetch = func(since protocol.ChangePosition) *protocol.ChangePage {
					page, _ := selector.fetchChanges(backend, remoteChangesTimeout, protocol.Query{Since: &since})
					return page
				}
			}
			table.sources = append(table.sources, added)
		}
	})
	return table
}

// followMap sets coverSources. The table is incomplete while this node's configuration lacks a shard that may serve.
func (table *Table) followMap(backend *MapTracker, cover func([]*source) coverage, addSources func(*topology.Cluster)) {
	table.coverSources = func() coverage {
		isMapCurrent := backend.ReadAllShards(addSources)
		covered := cover(table.sources)
		for index := range covered.sites {
			covered.sites[index].isComplete = covered.sites[index].isComplete && isMapCurrent
		}
		return covered
	}
}

func getChanges(response protocol.Response) *protocol.ChangePage {
	if response.Code != protocol.CodeOK || response.Report == nil {
		return nil
	}
	return response.Report.Changes
}
