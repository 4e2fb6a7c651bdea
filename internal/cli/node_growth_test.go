package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/client"
)

func TestRemovalWaitsUntilEveryNodeKnowsOfTheDrain(t *testing.T) {
	status := client.ClusterStatus{Nodes: []client.NodeStatus{{Node: client.Node{Name: "fra-0", Drained: true}, DrainUnknownAt: []string{"fra-3"}}}}
	if err := checkRemoval(&status, "fra-0"); !errors.Is(err, errNodeNeeded) || !strings.Contains(err.Error(), "nodes=fra-3") {
		t.Errorf("err=%v: expected a refusal that names fra-3", err)
	}
}

func TestUnregisteredShardBlocksOnlyTheRemovalOfItsVoters(t *testing.T) {
	status := client.ClusterStatus{Shards: []client.ShardStatus{
		{Shard: client.Shard{Name: "fra/3", Site: "fra"}, State: client.ShardStopped, Unregistered: true, Voters: []string{"fra-3"}},
	}}
	for name, site := range map[string]string{"fra-0": "fra", "iad-0": "iad", "fra-3": "fra"} {
		status.Nodes = []client.NodeStatus{{Node: client.Node{Name: name, Site: site, Drained: true}}}
		if err := checkRemoval(&status, name); errors.Is(err, errNodeNeeded) != (name == "fra-3") {
			t.Errorf("node=%s: err=%v", name, err)
		}
	}
}

func TestDrainWithOneReplicaFindsTheNodeOfAnAddedShard(t *testing.T) {
	t.Chdir(t.TempDir())
	checkCommandLine(t, "init --dir . --replicas 1 fra=a,b", false, "")
	checkCommandLine(t, "node add fra c", false, "")
	checkCommandLine(t, "node add --shard fra d", false, "")
	checkCommandLine(t, "node drain fra-3", true, "the only copy")
	checkCommandLine(t, "node drain fra-2", false, "")
}
