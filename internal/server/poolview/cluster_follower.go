package poolview

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// clusterFollower fetches the changes of the cluster's totals, one call at a time. It has its own selectors, so that a
// slow audit causes no snapshot.
type clusterFollower struct {
	backend *MapTracker
	// newSelector returns the selector of a site.
	newSelector func(cluster *topology.Cluster, siteIndex int) *aggregatorSelector
	// selectors is indexed by site.
	selectors                                                    []*aggregatorSelector
	ownSiteIndex, followedSiteIndex, failureCount, fallbackCount int
}

// newClusterCopy returns a copy of the cluster's totals for a node in the site at siteIndex.
func newClusterCopy(backend *MapTracker, siteIndex int, newSelector func(*topology.Cluster, int) *aggregatorSelector) *Table {
	follower := &clusterFollower{backend: backend, newSelector: newSelector, ownSiteIndex: siteIndex, followedSiteIndex: siteIndex}
	table := NewFollower(follower.fetchChanges)
	table.policy.interval = nodePollInterval
	return table
}

// fetchChanges reads a candidate of this node's site. If all of those fail it follows another site, until that one
// has a current reading of this site.
func (follower *clusterFollower) fetchChanges(since protocol.ChangePosition) *protocol.ChangePage {
	cluster := follower.backend.Backend.GetCluster()
	for len(follower.selectors) < len(cluster.Sites) {
		follower.selectors = append(follower.selectors, follower.newSelector(cluster, len(follower.selectors)))
	}
	selectors := follower.selectors[:len(cluster.Sites)]
	selector, sentAt := selectors[follower.followedSiteIndex%len(selectors)], time.Now()
	page, hasFailed := selector.fetchChanges(follower.backend, siteTimeout, protocol.Query{Since: &since, SumsAllSites: true})
	if hasFailed {
		follower.failureCount += max(int(time.Since(sentAt)/siteTimeout), 1) // A late failure has used the time of other candidates.
		if follower.followedSiteIndex != follower.ownSiteIndex {
			follower.followedSiteIndex, follower.failureCount = follower.ownSiteIndex, 0
		} else if since.Epoch == 0 || follower.failureCount >= min(aggregatorCandidateCount, selector.shardCount) { // An empty table has waiting readers.
			follower.followedSiteIndex = (selector.siteIndex + 1 + follower.fallbackCount%max(len(selectors)-1, 1)) % len(selectors)
			follower.fallbackCount++
		}
	}
	if page == nil {
		return nil
	}
	follower.failureCount = 0
	if own := decodeCoverage(page, time.Now()).getSite(follower.ownSiteIndex); time.Since(own.readAt) < maxStaleness {
		follower.followedSiteIndex = follower.ownSiteIndex
	}
	return page
}
