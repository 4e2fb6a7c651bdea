package clusterstatus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// makeHealthyReports places each shard on its preferred node and the next two. A node leads its first replica.
func makeHealthyReports(cluster *topology.Cluster) Reports {
	reports := Reports{}
	for _, node := range cluster.ListNodes() {
		reports[node] = &protocol.NodeReport{Version: "v1", IsReady: true, DiskAge: time.Hour}
	}
	for rank, role := range []string{"leader", "follower", "follower"} {
		for _, shard := range cluster.ListShards() {
			var voters []topology.NodeID
			for offset := range 3 {
				voters = append(voters, topology.MakeNodeID(shard.GetSiteIndex(), (shard.GetIndex()+offset)%cluster.Sites[0].ShardCount))
			}
			report := reports[voters[rank]]
			report.Replicas = append(report.Replicas, protocol.ReplicaStatus{
				Shard: shard, Role: role, Term: 2, LastTerm: 2, LastIndex: 9, Voters: voters, HealthyVoterCount: 3, IsProven: true,
			})
		}
	}
	return reports
}

func summarizeReports(cluster *topology.Cluster, reports Reports) api.ClusterStatus {
	var view api.Cluster
	for _, id := range cluster.ListNodes() {
		view.Nodes = append(view.Nodes, api.Node{Name: cluster.FormatNode(id)})
	}
	cluster.ReplicaCount = 3
	return Summarize(cluster, &view, reports)
}

func TestEachFaultOfAShardLeadsToItsRunbookSection(t *testing.T) {
	cluster := apitest.NewCluster(3, "fra", "iad")
	for expected, editReplica := range map[string]func(*protocol.ReplicaStatus){
		"stopped halted-shard":               func(r *protocol.ReplicaStatus) { r.IsHalted, r.Problem = true, "halted" },
		"stopped shard-that-commits-nothing": func(r *protocol.ReplicaStatus) { r.IsStalled, r.Problem = true, "stalled" },
		"stopped stalled-shard":              func(r *protocol.ReplicaStatus) { r.Role, r.CanVouch = "recovering", true },
		"stopped halted-shard In a new":      func(r *protocol.ReplicaStatus) { r.Role, r.LastIndex = "recovering", 0 },
		"stopped node-that-is-not-ready":     func(r *protocol.ReplicaStatus) { r.Role = "candidate" },
		"degraded node-that-is-not-ready":    func(r *protocol.ReplicaStatus) { r.HealthyVoterCount = 2 },
		"stopped damaged-disks":              func(r *protocol.ReplicaStatus) { r.IsHalted, r.Problem = true, "the log is damaged" },
		"stopped two-dead-machines":          func(r *protocol.ReplicaStatus) { r.Role, r.Problem = "recovering", "two voters have empty disks" },
		"stopped recover-and-settle Unless it is running, run `escrowd cluster recover --site iad`": func(r *protocol.ReplicaStatus) {
			r.Phase = protocol.PhaseCopying
		},
		"degraded recover-and-settle Stop the retired machines": func(r *protocol.ReplicaStatus) { r.Phase = protocol.PhaseFrozen },
		"serving lagging-copy": func(r *protocol.ReplicaStatus) { r.Copy = &protocol.CopyStatus{Lag: maxCopyLag + 1} },
		"serving diverged-copy Keep that copy": func(r *protocol.ReplicaStatus) {
			r.Copy = &protocol.CopyStatus{Lag: time.Hour, DivergedHolders: []topology.NodeID{0}}
		},
	} {
		reports := makeHealthyReports(cluster)
		for index := range 3 {
			editReplica(&reports[topology.MakeNodeID(1, index)].Replicas[index])
		}
		status := summarizeReports(cluster, reports)
		if len(status.Findings) != 1 || !slices.Equal(status.Findings[0].Shards, []string{"iad/0"}) ||
			!strings.HasPrefix(status.Shards[3].State+" "+status.Findings[0].Runbook+" "+status.Findings[0].Action, expected) {
			t.Errorf("state=%s findings=%+v: expected %q for iad/0", status.Shards[3].State, status.Findings, expected)
		}
	}
}

func TestCopyWithinItsLagLimitIsNoFinding(t *testing.T) {
	cluster := apitest.NewCluster(3, "fra", "iad")
	reports := makeHealthyReports(cluster)
	reports[0].Replicas[0].Copy = &protocol.CopyStatus{HasHolder: true, Holder: topology.MakeNodeID(1, 2), Lag: maxCopyLag, LagBytes: 7}
	session := protocol.CopySession{Term: 2}
	reports[topology.MakeNodeID(1, 2)].OffSite.Copies = []protocol.StoredCopy{{Session: session}}
	reports[topology.MakeNodeID(1, 1)].OffSite.Records = []protocol.HolderRecord{{Session: session}}
	status, expected := summarizeReports(cluster, reports), api.CopyStatus{Holder: "iad-2", LagMillis: maxCopyLag.Milliseconds(), LagBytes: 7}
	if actual := status.Shards[0].Copy; len(status.Findings) != 0 || actual == nil || *actual != expected {
		t.Errorf("copy=%+v findings=%+v: expected copy=%+v and no finding", actual, status.Findings, expected)
	}
}

func TestStoppedShardListsDisksBesideWitnesses(t *testing.T) {
	cluster := apitest.NewCluster(3, "fra", "iad")
	reports := makeHealthyReports(cluster)
	reports[0].Replicas[0].Role, reports[0].Replicas[0].IsProven = "recovering", false
	delete(reports, topology.MakeNodeID(0, 2))
	reports[topology.MakeNodeID(1, 0)].Witnessed = []protocol.WitnessStatus{{Shard: 0, Term: 2, Index: 7, Age: time.Minute}}
	var positions []string
	for _, position := range summarizeReports(cluster, reports).Shards[0].Positions {
		positions = append(positions, fmt.Sprintf("%s %s %d %d", position.Node, position.Role, position.Index, position.AgeMillis))
	}
	if expected := []string{"fra-0 recovering 9 3600000", "fra-1 follower 9 0", "iad-0 witness 7 60000"}; !slices.Equal(positions, expected) {
		t.Errorf("positions=%q: expected %q", positions, expected)
	}
}

func TestRandomDeadNodesOfALargeClusterAreNeverLeaders(t *testing.T) {
	cluster := apitest.NewCluster(200, "a", "b", "c", "d", "e")
	for seed := range uint64(20) {
		random, reports, deadNodes := rand.New(rand.NewPCG(seed, 0)), makeHealthyReports(cluster), map[string]bool{}
		healthy := summarizeReports(cluster, reports)
		for _, node := range cluster.ListNodes() {
			if random.Uint64N(20) < seed {
				deadNodes[cluster.FormatNode(node)] = true
				delete(reports, node)
			}
		}
		status := summarizeReports(cluster, reports)
		if (len(status.Findings) == 0) != (len(deadNodes) == 0) {
			t.Fatalf("seed=%d: finding_count=%d with dead_node_count=%d", seed, len(status.Findings), len(deadNodes))
		}
		for index, shard := range status.Shards {
			before := healthy.Shards[index]
			liveVoters := slices.DeleteFunc(before.Voters, func(name string) bool { return deadNodes[name] })
			isNamed := slices.ContainsFunc(status.Findings, func(finding api.Finding) bool { return slices.Contains(finding.Shards, shard.Name) })
			if deadNodes[shard.Leader] || shard.IsServing() != (len(liveVoters) >= 2 && !deadNodes[before.Leader]) || isNamed != (len(liveVoters) < 3) {
				t.Fatalf("seed=%d: shard=%+v has live_voters=%q and is_named=%t", seed, shard, liveVoters, isNamed)
			}
		}
	}
}

func TestVotersThatTheConfigurationLacksAreNotReportedAsDead(t *testing.T) {
	cluster := apitest.NewCluster(3, "fra")
	for role, expectedState := range map[string]string{"leader": api.ShardDegraded, "follower": api.ShardUnreachable} {
		reports := makeHealthyReports(cluster)
		replica := &reports[0].Replicas[0]
		replica.Role, replica.AppliedIndex, replica.Voters = role, 9, []topology.NodeID{0, topology.MakeNodeID(0, 3), topology.MakeNodeID(0, 4)}
		status := summarizeReports(cluster, reports)
		if state := status.Shards[0].State; state != expectedState || len(status.Findings) != 1 || !strings.Contains(status.Findings[0].Action, "cluster.toml") {
			t.Errorf("role=%s: got state=%s and findings=%+v, expected state=%s and the advice to copy the file", role, state, status.Findings, expectedState)
		}
	}
}

// Its reports are those of a site whose other nodes are dead.
func TestIsolatedNodeAdvisesAskingAnother(t *testing.T) {
	cluster := apitest.NewCluster(3, "fra")
	status := summarizeReports(cluster, Reports{0: makeHealthyReports(cluster)[0]})
	if action := status.Findings[0].Action; !strings.Contains(action, "repeat this command at one that runs") {
		t.Errorf("action=%q assumes that the other voters are down", action)
	}
}

// A leader whose configuration lacks the collecting node refuses that node, and serves.
func TestShardWhoseFollowersHaveAnUnreachableLeaderIsNotStopped(t *testing.T) {
	cluster := apitest.NewCluster(3, "fra")
	for _, test := range []struct{ role, problem, expectedState, expectedAction string }{
		{"follower", "", api.ShardUnreachable, "cluster.toml"},
		{"follower", "no leader", api.ShardStopped, "Wait"},
		{"candidate", "", api.ShardStopped, "Wait"},
	} {
		reports := makeHealthyReports(cluster)
		delete(reports, 0)
		reports[1].Replicas[1].Role, reports[1].Replicas[1].Problem = test.role, test.problem
		status := summarizeReports(cluster, reports)
		if state := status.Shards[0].State; state != test.expectedState || !strings.Contains(status.Findings[0].Action, test.expectedAction) {
			t.Errorf("got state=%s and findings=%+v for test=%+v", state, status.Findings, test)
		}
	}
}
