package cli

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/config"
)

// serveClusterStatus returns the URL of a mock node of the current directory's cluster, whose one shard needs no node.
func serveClusterStatus(t *testing.T) string {
	file, err := config.Load(config.FileName)
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.MarshalWrite(writer, client.ClusterStatus{
			ID: file.Cluster.ID, Node: "fra-1", Sites: []client.Site{{Name: "fra", ShardCount: 1}},
			Nodes:  []client.NodeStatus{{Node: client.Node{Name: "fra-1", Site: "fra", URL: "http://" + request.Host}}},
			Shards: []client.ShardStatus{{Shard: client.Shard{Name: "fra/0", Site: "fra", Leader: "fra-1"}, State: client.ShardServing}},
		})
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestNewAddressesAreInTheClustersPortRange(t *testing.T) {
	t.Chdir(t.TempDir())
	checkCommandLine(t, "init --dir . --base-port 17400 fra=a,b,c", false, "a:17400")
	checkCommandLine(t, "node add fra d", false, "fra-3 listens on d:17400 for clients, and on d:17401 for nodes")
	checkCommandLine(t, "node add fra a", false, "fra-4 listens on a:17402")
	checkCommandLine(t, "node add fra e --base-port 18000", false, "e:18000")
	for range 2 {
		checkCommandLine(t, "node replace fra-1 f", false, "fra-1 listens on f:17400")
	}
}

func TestReplacedNodeSharesNoMachineWithAnotherFailureDomain(t *testing.T) {
	t.Chdir(t.TempDir())
	checkCommandLine(t, "init --dir . fra=a,b,c", false, "")
	checkCommandLine(t, "node replace fra-1 a", true, "two replicas of one shard")
	checkCommandLine(t, "node replace fra-1 d", false, "")
	checkCommandLine(t, "node replace fra-2 d", true, "two replicas of one shard")
	checkCommandLine(t, "node add fra d", false, "")
	if layout := strings.Join(strings.Fields(checkCommandLine(t, "config check", false, "")), " "); !strings.Contains(layout, "fra-3 b d:7402") {
		t.Errorf("layout=%q: expected fra-3 to have the host label of fra-1", layout)
	}
}

func TestRemovalAsksOnlyItsOwnCluster(t *testing.T) {
	t.Chdir(t.TempDir())
	checkCommandLine(t, "init --dir . fra=a,b,c", false, "")
	foreignURL := serveClusterStatus(t)
	t.Chdir(t.TempDir())
	checkCommandLine(t, "init --dir . fra=a,b,c,d", false, "")
	checkCommandLine(t, "node drain fra-0", false, "")
	checkCommandLine(t, "node remove fra-0 --url "+foreignURL, true, "cluster_id")
	checkCommandLine(t, "node undrain fra-0", false, "")
}

func TestRemovalIsRefusedWhileAShardMayNeedTheNode(t *testing.T) {
	for expected, status := range map[string]client.ClusterStatus{
		"recover shards=iad/0":  {Shards: []client.ShardStatus{{Shard: client.Shard{Name: "iad/0"}, State: client.ShardUnreachable}}},
		"recover shards=fra/1":  {Shards: []client.ShardStatus{{Shard: client.Shard{Name: "fra/1"}, State: client.ShardStopped}}},
		"voter of shards=fra/0": {Shards: []client.ShardStatus{{Shard: client.Shard{Name: "fra/0"}, State: client.ShardDegraded, Voters: []string{"fra-0"}}}},
		"copy the file":         {Nodes: []client.NodeStatus{{Node: client.Node{Name: "fra-0"}}}},
	} {
		if err := checkRemoval(&status, "fra-0"); !errors.Is(err, errNodeNeeded) || !strings.Contains(err.Error(), expected) {
			t.Errorf("err=%v: expected %q", err, expected)
		}
	}
}

func TestRepairedMachineIsAFailureDomainOfItsOwn(t *testing.T) {
	for flags, hosts := range map[string][2]string{"--host-label c#2": {"c", "d"}, "": {"127.0.1.3", "127.0.1.4"}} {
		t.Chdir(t.TempDir())
		checkCommandLine(t, "init --dir . fra=a,b,"+hosts[0], false, "")
		checkCommandLine(t, "node replace fra-2 "+hosts[1], false, "Copy it to host "+hosts[1]+".")
		checkCommandLine(t, "node add fra "+hosts[0]+" "+flags, false, "Copy it to host "+hosts[0]+".")
		checkCommandLine(t, "node drain fra-1", false, "")
		checkCommandLine(t, "node add fra "+hosts[0], false, "")
		checkCommandLine(t, "node drain fra-0", true, "are on 2")
	}
}

func TestLabelThatMayNameItsNodesMachineIsShared(t *testing.T) {
	for _, address := range []string{"127.0.1.3", "c.example.com"} {
		t.Chdir(t.TempDir())
		checkCommandLine(t, "init --dir . fra=a,b,c", false, "")
		checkCommandLine(t, "node replace fra-2 "+address, false, "")
		checkCommandLine(t, "node add fra c", false, "Its host label is c.")
		checkCommandLine(t, "node drain fra-1", true, "are on 2")
	}
}

// The file is the same whether alias.example.com is machine c or its successor.
func TestAliasOfAMachineGetsNoSecondLabel(t *testing.T) {
	for _, host := range []string{"c", "127.0.1.3"} {
		t.Chdir(t.TempDir())
		checkCommandLine(t, "init --dir . fra=a,b,"+host, false, "")
		checkCommandLine(t, "node replace fra-2 alias.example.com", false, "")
		checkCommandLine(t, "node add fra "+host, true, "--host-label")
		checkCommandLine(t, "node add fra alias.example.com --host-label other", true, "two replicas of one shard")
		checkCommandLine(t, "node add fra "+host+" --host-label "+host, false, "Its host label is "+host+".")
		checkCommandLine(t, "node drain fra-1", true, "are on 2")
	}
}

func TestOnlyCopyOfAShardCannotBeDrained(t *testing.T) {
	t.Chdir(t.TempDir())
	checkCommandLine(t, "init --dir . --replicas 1 fra=a,b", false, "")
	checkCommandLine(t, "node add fra c", false, "")
	checkCommandLine(t, "node drain fra-0", true, "replicas=1")
	checkCommandLine(t, "node drain fra-2", false, "")
}

func TestAddedShardsAndSitesAreLegalSuccessors(t *testing.T) {
	t.Chdir(t.TempDir())
	checkCommandLine(t, "init --dir . fra=a,b,c", false, "")
	requireNoError(t, os.Link(config.FileName, "initial.toml")) // An edit replaces the file.
	checkCommandLine(t, "node add fra d", false, "")
	checkCommandLine(t, "node add --shard fra e f", false, "fra-5 listens on f:7400")
	checkCommandLine(t, "site add lhr=x,y", true, "replicas=3 needs that many distinct hosts")
	checkCommandLine(t, "site add fra=x,y,z", true, `name="fra" duplicates`)
	checkCommandLine(t, "node add --shard lhr x", true, "`escrowd site add` adds one")
	checkCommandLine(t, "site add lhr=x,y,z", false, "lhr-2.pem")
	checkCommandLine(t, "node add --shard lhr x", false, "")
	layout := checkCommandLine(t, "config check --previous initial.toml", false, "")
	if strings.Count(layout, "spare") != 1 || strings.Count(layout, "added") != 6 {
		t.Errorf("layout=%q: expected 1 spare and 6 added nodes", layout)
	}
}

func TestAddedShardsTakeTheHostLabelOfOneMachine(t *testing.T) {
	t.Chdir(t.TempDir())
	checkCommandLine(t, "init --dir . fra=a,b,c", false, "")
	checkCommandLine(t, "node add --shard fra d e --host-label large", true, "names one machine")
	if output := checkCommandLine(t, "node add --shard fra d d --host-label large", false, ""); strings.Count(output, "Its host label is large.") != 2 {
		t.Errorf("output=%q: expected the label on both nodes", output)
	}
}
