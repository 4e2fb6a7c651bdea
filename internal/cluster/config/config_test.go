package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const validText = `cluster_id = "tour"

[[sites]]
name = "fra"
shards = 3
nodes = [
  { name = "fra-0", host = "a", client_address = "a:7400", peer_address = "a:7401" },
  { name = "fra-1", host = "b", client_address = "b:7400", peer_address = "b:7401" },
  { name = "fra-2", host = "c", client_address = "c:7400", peer_address = "c:7401" },
  { name = "fra-3", host = "d", client_address = "d:7400", peer_address = "d:7401", drained = true },
  { name = "fra-4", host = "e", removed = true },
]
`

func loadText(t *testing.T, text string) (*File, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), FileName)
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func loadValidFile(t *testing.T) *File {
	t.Helper()
	file, err := loadText(t, validText)
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func TestSaveAndLoadPreserveTheLayout(t *testing.T) {
	file := loadValidFile(t)
	if cluster := file.Cluster; cluster.ReplicaCount != 3 || cluster.EventRetention != DefaultEventRetention || !cluster.GetNode(3).Drained || cluster.GetNode(3).IsRemoved() || !cluster.GetNode(4).IsRemoved() {
		t.Fatalf("loaded cluster=%+v", cluster)
	}
	file.Cluster.Sites[0].BrokerCount = 2
	file.Security = &Security{CAFile: "ca.pem", CertificateDirectory: "/nodes", TokensFile: "tokens.toml"}
	if err := file.Save(); err != nil {
		t.Fatal(err)
	}
	if reloaded, err := Load(file.Path); err != nil || !reflect.DeepEqual(reloaded, file) {
		t.Errorf("reloaded=%+v, err=%v, expected %+v", reloaded, err, file)
	}
}

func TestLoadAcceptsWindowsEncodings(t *testing.T) {
	utf16Text, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(validText)
	for name, text := range map[string]string{
		"BOM and CRLF": "\uFEFF" + strings.ReplaceAll(validText, "\n", "\r\n"),
		"UTF-16":       utf16Text,
	} {
		if file, err := loadText(t, text); err != nil || !reflect.DeepEqual(file.Cluster, loadValidFile(t).Cluster) {
			t.Errorf("%s: file=%+v, err=%v", name, file, err)
		}
	}
}

func TestLoadErrorNamesTheFileKeyAndCause(t *testing.T) {
	for _, testCase := range []struct{ original, replacement, expected string }{
		{`shards = 3`, `shard = 3`, `:5:1: sites.shard: unknown key`},
		{`shards = 3`, "shards = 3\nShards = 4", `key="shards" repeats key="Shards"`},
		{`shards = 3`, `shards = "3"`, `:5:10: sites.shards: `},
		{`shards = 3`, `shards = `, `:5:10: `},
		{`shards = 3`, ``, `sites[0].shards=0 must be from 1`},
		{`shards = 3`, `shards = 2`, `replicas=3 needs that many distinct hosts, but the first shards=2`},
		{`shards = 3`, "shards = 3\nbrokers = 4", `sites[0].brokers=4 must be from 1 to shards=3`},
		{`shards = 3`, "shards = 3\nbrokers = -1", `sites[0].brokers=-1 must be from 1`},
		{`cluster_id = "tour"`, ``, `cluster_id is missing`},
		{`cluster_id`, "replicas = 2\ncluster_id", `replicas=2 must be 3`},
		{`cluster_id`, "event_retention = '2d'\ncluster_id", `event_retention="2d" must be a duration`},
		{`cluster_id`, "event_retention = '-1h'\ncluster_id", `event_retention=-1h0m0s must not be negative`},
		{`cluster_id`, "version = 2\ncluster_id", `version=2 is not supported`},
		{`[[sites]]`, "[security]\nca_file = 'ca.pem'\n[[sites]]", `security.certificate_directory is missing`},
		{`[[sites]]`, "[security]\n[[sites]]", `security.ca_file is missing`},
		{`name = "fra"`, `name = "fra:1"`, `sites[0].name="fra:1" must be`},
		{`name = "fra-1"`, `name = "fra-0"`, `sites[0].nodes[1].name="fra-0" duplicates sites[0].nodes[0].name`},
		{`host = "b"`, `host = "a"`, `distinct hosts`},
		{`host = "b"`, `host = "b", drained = true`, `the undrained nodes of site "fra" are on 2`},
		{`"b:7401"`, `"a:7400"`, `nodes[1].peer_address="a:7400" duplicates sites[0].nodes[0].client_address`},
		{`"b:7401"`, `"b"`, `nodes[1].peer_address="b" must be HOST:PORT`},
		{`"b:7401"`, `"b:70000"`, `must be HOST:PORT`},
		{`"b:7401"`, `"0.0.0.0:7401"`, `not a wildcard`},
		{`, peer_address = "d:7401"`, ``, `nodes[3].peer_address is missing`},
	} {
		_, err := loadText(t, strings.Replace(validText, testCase.original, testCase.replacement, 1))
		if err == nil || !strings.Contains(err.Error(), FileName) || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("replacement=%q: err=%v, expected %q", testCase.replacement, err, testCase.expected)
		}
	}
}

func TestBrokersMustBeSpreadOverHosts(t *testing.T) {
	for hosts, isValid := range map[string]bool{"abcabc": true, "aabcbc": true, "abaaaa": true, "aabbcc": false, "aaabbb": false} {
		site := topology.Site{ShardCount: len(hosts), BrokerCount: 4}
		for _, host := range hosts {
			site.Nodes = append(site.Nodes, topology.Node{Host: string(host)})
		}
		if err := validateBrokers("sites[0]", &site); (err == nil) != isValid {
			t.Errorf("hosts=%s: err=%v, expected isValid=%t", hosts, err, isValid)
		}
	}
}

func TestLargeSiteWithoutBrokersKeyKeepsEveryBroker(t *testing.T) {
	file := loadValidFile(t)
	for file.Cluster.Sites[0].ShardCount = 2 * DefaultMaxBrokerCount; len(file.Cluster.Sites[0].Nodes) < 2*DefaultMaxBrokerCount; {
		_, _ = AppendNode(file.Cluster, 0, "a", DefaultBasePort)
	}
	if err := file.Save(); err != nil {
		t.Fatal(err)
	}
	if reloaded, err := Load(file.Path); err != nil || reloaded.Cluster.Sites[0].GetBrokerCount() != 2*DefaultMaxBrokerCount {
		t.Errorf("reloaded=%+v, err=%v, expected every shard to be a broker", reloaded, err)
	}
}

func TestCheckSuccessor(t *testing.T) {
	for _, testCase := range []struct {
		edit func(*topology.Cluster)
		// expected is "" for a legal successor.
		expected string
	}{
		{func(next *topology.Cluster) { _, _ = AppendNode(next, 0, "a", DefaultBasePort) }, ""},
		{func(next *topology.Cluster) { next.GetNode(0).PeerAddress = "a:1" }, ""},
		{func(next *topology.Cluster) { next.GetNode(3).Drained = false }, ""},
		{func(next *topology.Cluster) { next.ID = "other" }, "cluster_id"},
		{func(next *topology.Cluster) { next.ReplicaCount = 1 }, "replicas"},
		{func(next *topology.Cluster) { next.Sites = append(next.Sites, next.Sites[0]) }, "number of sites"},
		{func(next *topology.Cluster) { next.Sites[0].Name = "iad" }, "sites[0].name"},
		{func(next *topology.Cluster) { next.Sites[0].ShardCount++ }, "sites[0].shards"},
		{func(next *topology.Cluster) { next.Sites[0].BrokerCount = 3 }, ""},
		{func(next *topology.Cluster) { next.Sites[0].BrokerCount = 2 }, "sites[0].brokers cannot change from 3 to 2"},
		{func(next *topology.Cluster) { next.Sites[0].Nodes = next.Sites[0].Nodes[:4] }, "shrank"},
		{func(next *topology.Cluster) { next.GetNode(1).Name = "other" }, "nodes[1].name"},
		{func(next *topology.Cluster) { next.GetNode(1).Host = "other" }, "nodes[1].host"},
		{func(next *topology.Cluster) { next.GetNode(4).PeerAddress = "e:1" }, "nodes[4].removed"},
	} {
		next := loadValidFile(t).Cluster
		testCase.edit(next)
		err := CheckSuccessor(loadValidFile(t).Cluster, next)
		if (err == nil) != (testCase.expected == "") || (err != nil && !strings.Contains(err.Error(), testCase.expected)) {
			t.Errorf("err=%v, expected %q", err, testCase.expected)
		}
	}
}

func TestWatchAppliesOnlyLegalSuccessors(t *testing.T) {
	t.Parallel()
	file, applied := loadValidFile(t), make(chan *topology.Cluster, 10)
	go file.Watch(t.Context(), slog.New(slog.DiscardHandler), func(cluster *topology.Cluster) { applied <- cluster })
	for _, text := range []string{"not TOML", strings.Replace(validText, "tour", "other", 1), strings.Replace(validText, "a:7400", "a:9", 1)} {
		if err := os.WriteFile(file.Path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		time.Sleep(pollInterval * 5 / 4)
	}
	select {
	case cluster := <-applied:
		if cluster.GetNode(0).ClientAddress != "a:9" {
			t.Errorf("applied cluster=%+v, expected the legal successor", cluster)
		}
	case <-time.After(10 * time.Second):
		t.Error("the legal successor was not applied")
	}
}

func FuzzParseFile(f *testing.F) {
	f.Add([]byte(validText))
	f.Fuzz(func(t *testing.T, content []byte) {
		file, err := parseFile(FileName, content)
		if err != nil {
			return
		}
		for _, shard := range file.Cluster.ListShards() {
			if replicas := file.Cluster.GetInitialReplicas(shard); len(replicas) != file.Cluster.ReplicaCount {
				t.Fatalf("shard=%d of an accepted layout has replicas=%v", shard, replicas)
			}
		}
	})
}

func TestEventRetentionIsAtLeastTenMinutes(t *testing.T) {
	for setting, expected := range map[string]time.Duration{"0s": 10 * time.Minute, "599s": 10 * time.Minute, "11m": 11 * time.Minute} {
		file, err := loadText(t, "event_retention = '"+setting+"'\n"+validText)
		if err != nil || file.Cluster.EventRetention != expected {
			t.Errorf("setting=%s: file=%+v err=%v, expected EventRetention=%v", setting, file, err, expected)
		}
	}
}
