package clusterstatus

import (
	"fmt"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const replacementAdvice = "a lost disk needs an empty data directory, and a lost machine `escrowd node replace NODE HOST`"

type findingList []api.Finding

// addFinding merges findings that have the same problem and action, and ignores one that has none.
func (list *findingList) addFinding(finding api.Finding) {
	if index := slices.IndexFunc(*list, func(listed api.Finding) bool {
		return listed.Problem == finding.Problem && listed.Action == finding.Action
	}); index >= 0 {
		listed := &(*list)[index]
		listed.Shards, listed.Nodes = append(listed.Shards, finding.Shards...), append(listed.Nodes, finding.Nodes...)
	} else if finding.Problem != "" {
		*list = append(*list, finding)
	}
}

// describeNode takes a nil report for a node that has not responded.
func describeNode(node api.Node, report *protocol.NodeReport) (api.NodeStatus, api.Finding) {
	switch {
	case report == nil:
		return api.NodeStatus{Node: node, State: api.NodeUnreachable},
			api.Finding{Problem: "unreachable", Action: "Start or reconnect them.", Runbook: "dead-node"}
	case !report.IsReady:
		return api.NodeStatus{Node: node, State: api.NodeNotReady, Version: report.Version},
			api.Finding{Problem: "not ready", Action: "Do not stop any running node of their sites until they are.", Runbook: "node-that-is-not-ready"}
	}
	return api.NodeStatus{Node: node, State: api.NodeReady, Version: report.Version}, api.Finding{}
}

func (survey *survey) diagnoseShard(id topology.ShardID, newest replicaReport) (state string, finding api.Finding) {
	if !survey.respondingSites[id.GetSiteIndex()] {
		return api.ShardUnreachable, api.Finding{
			Problem: fmt.Sprintf("unreachable: no node of site=%s responds", survey.cluster.Sites[id.GetSiteIndex()].Name),
			Action:  "If its nodes are down, start them all. If they run, repair the network, and do not restart them. If the site is destroyed, " + survey.formatRecovery(id),
			Runbook: "unreachable-site",
		}
	}
	missingVoters := slices.DeleteFunc(slices.Clone(newest.Voters), func(voter topology.NodeID) bool { return survey.reports[voter] != nil })
	missingNames := strings.Join(survey.formatNodes(missingVoters), ",")
	isServing := newest.IsLeader() && newest.Problem == ""
	isUnknown := func(voter topology.NodeID) bool { return survey.cluster.GetNode(voter) == nil }
	mayLackLeader := func(replica replicaReport) bool { return replica.Role != "follower" || replica.Problem != "" }
	switch {
	case slices.ContainsFunc(slices.Concat(newest.Voters, newest.TransitionVoters), isUnknown): // Those were not asked, so they may serve.
		if state = api.ShardUnreachable; isServing {
			state = api.ShardDegraded
		}
		return state, api.Finding{
			Problem: state + ": the responding node's configuration lacks a voter",
			Action:  "Copy the latest cluster.toml to every host, and repeat this command.", Runbook: "read-the-status",
		}
	case 2*len(missingVoters) > len(newest.Voters):
		return api.ShardStopped, api.Finding{
			Problem: fmt.Sprintf("stopped: no quorum, because voters=%s are unreachable", missingNames),
			Action:  "Start them, or repeat this command at one that runs. If their disks are gone, " + survey.formatRecovery(id),
			Runbook: "two-dead-machines",
		}
	case len(missingVoters) > 0 && !slices.ContainsFunc(survey.shards[id].replicas, mayLackLeader):
		return api.ShardUnreachable, api.Finding{
			Problem: "unreachable: the followers have a leader, which does not respond to this node",
			Action:  "Repeat this command. If it lasts, copy the latest cluster.toml to every host, and check the unreachable voter's links.", Runbook: "read-the-status",
		}
	case !isServing:
		return api.ShardStopped, survey.diagnoseStop(id)
	case newest.Phase.IsInheriting():
		return api.ShardStopped, api.Finding{
			Problem: "stopped: the new incarnation has not inherited its records", Action: "Unless it is running, " + survey.formatRecovery(id), Runbook: "recover-and-settle",
		}
	case newest.Phase != protocol.PhaseActive:
		return api.ShardDegraded, api.Finding{
			Problem: "degraded: earlier ids and quarantined units wait for the settlement",
			Action:  "Stop the retired machines, export the shop's orders, and run `escrowd cluster settle --orders FILE`.", Runbook: "recover-and-settle",
		}
	case len(missingVoters) > 0:
		return api.ShardDegraded, api.Finding{
			Problem: "degraded: a voter is unreachable", Action: "Start each such node. Do not stop any running node of its site until then.", Runbook: "dead-node",
		}
	case len(newest.TransitionVoters) > 0 || newest.HealthyVoterCount < survey.cluster.ReplicaCount:
		return api.ShardDegraded, api.Finding{
			Problem: "degraded: a voter is catching up or being replaced",
			Action:  "Wait. If it lasts, check that voter's disk and links.", Runbook: "node-that-is-not-ready",
		}
	}
	return api.ShardServing, api.Finding{}
}

// diagnoseSpace is independent of the shard's state, because the shard still serves reads, replays and deletions.
func (survey *survey) diagnoseSpace(id topology.ShardID) api.Finding {
	refusedWrites := "new grants"
	switch level := survey.shards[id].findNewestReplica().SpaceLevel; {
	case level == protocol.SpaceSufficient:
		return api.Finding{}
	case level == protocol.SpaceRefusesRows:
		refusedWrites = "new holds and pools"
	case level >= protocol.SpaceRefusesCompletions:
		refusedWrites = "new grants, confirms, releases and cancels"
	}
	return api.Finding{
		Shards: []string{survey.cluster.FormatShard(id)}, Problem: "out of storage: " + refusedWrites + " are refused",
		Action: "Grow the voters' disks, or delete pools.", Runbook: "full-disk",
	}
}

// diagnoseStop explains a shard that does not serve, although it is not known to lack a quorum.
func (survey *survey) diagnoseStop(id topology.ShardID) api.Finding {
	reports := survey.shards[id]
	hasReplica := func(matches func(replicaReport) bool) bool { return slices.ContainsFunc(reports.replicas, matches) }
	hasLog := hasReplica(func(replica replicaReport) bool { return replica.LastIndex > 0 })
	switch {
	case len(reports.replicas) == 0:
		return api.Finding{
			Problem: "stopped: no replica responds",
			Action:  "Start the site's unreachable nodes on their own disks. If those are lost, " + survey.formatRecovery(id), Runbook: "power-loss",
		}
	case hasReplica(func(replica replicaReport) bool {
		return replica.IsHalted && strings.Contains(replica.Problem, "is damaged")
	}):
		return api.Finding{
			Problem: "stopped: most of the voters' disks are damaged",
			Action:  "Keep their data directories, and repair the damaged files. If that is impossible, " + survey.formatRecovery(id),
			Runbook: "damaged-disks",
		}
	case hasReplica(func(replica replicaReport) bool { return replica.IsHalted }):
		return api.Finding{
			Problem: "stopped: the voters' disks lack committed entries",
			Action:  "Start the site's nodes on their latest data directories, one at a time. If those are lost, " + survey.formatRecovery(id),
			Runbook: "halted-shard",
		}
	case hasReplica(func(replica replicaReport) bool { return replica.IsStalled }):
		return api.Finding{Problem: "stopped: writes do not complete", Action: "Check the voters' disks and links.", Runbook: "shard-that-commits-nothing"}
	case hasReplica(func(replica replicaReport) bool { return strings.Contains(replica.Problem, "shards to register it") }):
		return api.Finding{
			Problem: "stopped: the new shards wait for other shards to register them",
			Action:  "Act on the findings of the other shards, and copy the latest cluster.toml to every host.", Runbook: "node-that-is-not-ready",
		}
	case !hasLog && survey.cluster.GetRecoveryNumber(id) > 0: // The nodes report nothing of the retired incarnation's files.
		return api.Finding{
			Problem: "stopped: no responding voter has data of the new incarnation",
			Action:  "Keep every data directory, and mount any that is missing. If the recovery has not finished, " + survey.formatPendingRecovery(id),
			Runbook: "recover-and-settle",
		}
	case !hasLog && len(reports.witnesses) == 0:
		return api.Finding{
			Problem: "stopped: every responding voter has an empty disk",
			Action: "In a new cluster, or if they have just been added, run `escrowd cluster bootstrap`. Otherwise, mount the data directories. If those are lost, " +
				survey.formatRecovery(id),
			Runbook: "halted-shard",
		}
	case hasReplica(func(replica replicaReport) bool { return replica.CanVouch }):
		return api.Finding{
			Problem: "stopped: nothing confirms that the voters' disks are current",
			Action:  "Start or reconnect the nodes that the replicas name. Only if that is impossible, compare the positions and run `escrowd cluster vouch`, which can oversell if a disk is old.",
			Runbook: "stalled-shard",
		}
	case hasReplica(func(replica replicaReport) bool {
		return strings.Contains(replica.Problem, "have empty disks") || strings.Contains(replica.Problem, "may have lost writes")
	}):
		return api.Finding{
			Problem: "stopped: most of the voters' disks are empty or old",
			Action:  "Start them on their latest data directories. If those are lost, " + survey.formatRecovery(id), Runbook: "two-dead-machines",
		}
	}
	return api.Finding{
		Problem: "stopped: the voters have elected no leader",
		Action:  "Wait a few seconds. If it lasts, act on the replicas' problems.", Runbook: "node-that-is-not-ready",
	}
}

// formatRecovery returns the steps of a recovery. The new incarnation needs running nodes on ReplicaCount hosts.
func (survey *survey) formatRecovery(id topology.ShardID) string {
	site, runningHosts := &survey.cluster.Sites[id.GetSiteIndex()], map[string]bool{}
	for index, node := range site.Nodes {
		if len(runningHosts) < survey.cluster.ReplicaCount && !node.Drained && survey.reports[topology.MakeNodeID(id.GetSiteIndex(), index)] != nil {
			runningHosts[node.Host] = true
		}
	}
	if len(runningHosts) < survey.cluster.ReplicaCount {
		return fmt.Sprintf("first start the site's nodes on host_count=%d hosts (%s), and then %s", survey.cluster.ReplicaCount, replacementAdvice, formatRecoverCommand(site))
	}
	return formatRecoverCommand(site)
}

// formatPendingRecovery returns the steps that finish a recorded recovery, which waits for the voters that it has selected.
func (survey *survey) formatPendingRecovery(id topology.ShardID) string {
	command := formatRecoverCommand(&survey.cluster.Sites[id.GetSiteIndex()])
	missingFounders := slices.DeleteFunc(slices.Clone(survey.cluster.GetFoundingReplicas(id)), func(node topology.NodeID) bool { return survey.reports[node] != nil })
	if len(missingFounders) > 0 {
		return fmt.Sprintf("first start nodes=%s (%s), and then %s", strings.Join(survey.formatNodes(missingFounders), ","), replacementAdvice, command)
	}
	return command
}

func formatRecoverCommand(site *topology.Site) string {
	return fmt.Sprintf("run `escrowd cluster recover --site %s`.", site.Name)
}
