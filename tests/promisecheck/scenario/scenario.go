// Package scenario applies faults and operator actions to a local cluster under load, and checks the record.
package scenario

import "github.com/escrowd/escrowd/tests/promisecheck/cluster"

// Scenario is a script for one new cluster. The script must leave the cluster available.
type Scenario struct {
	Name string
	// IsShort puts the scenario in the set that CI runs.
	IsShort bool
	// IsUpgrade makes the cluster start on Options.OldBinary.
	IsUpgrade bool
	// sites is the layout of a cluster.Deployment, or nil for a cluster.Dev.
	sites []cluster.Site
	// brokerCount applies to a cluster.Dev. By default every shard is a broker.
	brokerCount int
	script      func(*run)
}

var (
	twoSites       = []cluster.Site{{Name: "fra", ShardCount: 3}, {Name: "iad", ShardCount: 3}}
	twoSitesSpares = []cluster.Site{{Name: "fra", ShardCount: 3, SpareCount: 3}, {Name: "iad", ShardCount: 3}}
	fewBrokers     = []cluster.Site{{Name: "fra", ShardCount: 5, BrokerCount: 2}, {Name: "iad", ShardCount: 4}}
	sixNodes       = []cluster.Site{{Name: "fra", ShardCount: 6}}

	// initialVoters hold the first replicas of shard fra/0. Except in sixNodes, they hold all shards of fra.
	initialVoters = []string{"fra-0", "fra-1", "fra-2"}
)

// Catalog lists every scenario.
var Catalog = []Scenario{
	{Name: "random-operations", IsShort: true, sites: twoSitesSpares, script: applyRandomActions},
	{Name: "random-single-site", sites: []cluster.Site{{Name: "fra", ShardCount: 4, SpareCount: 1}}, script: applyRandomActions},
	{Name: "random-cuts", script: applyRandomActions},
	{Name: "random-few-brokers", sites: fewBrokers, script: applyRandomActions},
	{Name: "kills-and-pauses", IsShort: true, script: killAndPauseNodes},
	{Name: "slow-nodes", IsShort: true, script: slowDownNodes},
	{Name: "long-pause", script: pauseNodeForOneMinute},
	{Name: "cuts", IsShort: true, script: cutLinks},
	{Name: "one-broker", IsShort: true, brokerCount: 1, script: healWithOneBroker},
	{Name: "deletions", IsShort: true, brokerCount: 2, script: deletePoolsDuringFaults},
	{Name: "overload", IsShort: true, brokerCount: 1, script: overloadSite},
	{Name: "site-backlog", script: resumeSiteWithBacklog},
	{Name: "random-cuts-one-broker", brokerCount: 1, script: applyRandomActions},
	{Name: "single-disks", IsShort: true, sites: twoSites, script: replaceSingleDisks},
	{Name: "restarts", IsShort: true, sites: twoSites, script: restartAndRebootNodes},
	{Name: "sale-during-cut", script: openAndCloseDuringCut},
	{Name: "delayed-copies", script: delayCopiesUntilOpening},
	{Name: "competing-carts", IsShort: true, script: raceCartsForLastUnits},
	{Name: "shard-overload", script: overloadShard},
	{Name: "compaction", sites: twoSites, script: compactDeletedPools},
	{Name: "added-shards", sites: twoSites, script: addShards},
	{Name: "added-site", sites: twoSites, script: addSite},
	{Name: "outdated-configuration", sites: twoSites, script: restartWithOldConfig},
	{Name: "credentials", sites: twoSites, script: renewCertificates},
	{Name: "membership", IsShort: true, sites: twoSites, script: changeMembership},
	{Name: "restarts-after-drain", IsShort: true, sites: twoSitesSpares, script: restartTwiceAfterDrain},
	{Name: "dead-node-replaced", sites: twoSitesSpares, script: replaceDeadNodes},
	{Name: "former-voters-stale", IsShort: true, sites: sixNodes, script: startStaleFormerVoters},
	{Name: "former-voters-restored", sites: sixNodes, script: startRestoredFormerVoters},
	{Name: "former-voters-wiped", IsShort: true, sites: sixNodes, script: startWipedFormerVoters},
	{Name: "site-restored", IsShort: true, sites: twoSites, script: func(run *run) { restoreSite(run, run.stopNodes) }},
	{Name: "site-restored-after-reboot", sites: twoSites, script: func(run *run) { restoreSite(run, run.powerOffNodes) }},
	{Name: "site-move-reverted", IsShort: true, sites: twoSites, script: revertSiteMove},
	{Name: "site-unmounted", IsShort: true, sites: twoSites, script: func(run *run) { startSiteWithoutDisks(run, run.stopNodes) }},
	{Name: "site-unmounted-after-reboot", sites: twoSites, script: func(run *run) { startSiteWithoutDisks(run, run.powerOffNodes) }},
	{Name: "two-machines-lost", sites: twoSites, script: func(run *run) { loseMachines(run, "fra-1", "fra-2") }},
	{Name: "site-lost", sites: twoSites, script: func(run *run) { loseMachines(run, initialVoters...) }},
	{Name: "site-lost-after-cut", script: loseCutOffSite},
	{Name: "cluster-restored", sites: twoSites, script: restoreCluster},
	{Name: "region-retired", sites: twoSites, script: retireRegion},
	{Name: "restart-with-dead-voter", IsShort: true, sites: twoSites, script: restartWithDeadVoter},
	{Name: "partial-site-restart", sites: twoSites, script: restartSiteWithoutOneNode},
	{Name: "dead-voter-returns", IsShort: true, sites: twoSites, script: startDeadVoterAfterCrash},
	{Name: "site-reboot-with-dead-remote-node", sites: twoSites, script: rebootSiteWithDeadRemoteNode},
	{Name: "site-reboot-with-long-dead-remote-node", sites: twoSites, script: rebootSiteWithLongDeadRemoteNode},
	{Name: "site-vouch", IsShort: true, sites: twoSites, script: vouchForRebootedSite},
	{Name: "upgrade-moved-replicas", IsUpgrade: true, sites: twoSitesSpares, script: upgradeWithMovedReplicas},
	{Name: "upgrade-dead-voter", IsUpgrade: true, sites: twoSites, script: upgradeWithDeadVoter},
}
