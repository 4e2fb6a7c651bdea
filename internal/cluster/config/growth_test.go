package config

import (
	"reflect"
	"strings"
	"testing"
)

const addedShardText = `{ map_version = 1, replicas = ["fra-3", "fra-0", "fra-1"] }`

var grownText = strings.Replace(validText, "shards = 3", "shards = 3\nadded_shards = ["+addedShardText+"]", 1) + `
[[sites]]
name = "lhr"
shards = 3
map_version = 2
nodes = [
  { name = "lhr-0", host = "x", client_address = "x:7400", peer_address = "x:7401" },
  { name = "lhr-1", host = "y", client_address = "y:7400", peer_address = "y:7401" },
  { name = "lhr-2", host = "z", client_address = "z:7400", peer_address = "z:7401" },
]
`

func TestGrowthIsSavedAndIrreversible(t *testing.T) {
	grown, err := loadText(t, grownText)
	if err != nil {
		t.Fatal(err)
	}
	if err := grown.Save(); err != nil {
		t.Fatal(err)
	}
	if reloaded, err := Load(grown.Path); err != nil || !reflect.DeepEqual(reloaded, grown) || len(grown.Cluster.ListShards()) != 7 {
		t.Errorf("reloaded=%+v, err=%v, expected %+v", reloaded, err, grown)
	}
	for version := range uint32(2) {
		earlier, later := grown.Cluster.LimitToMapVersion(version), grown.Cluster.LimitToMapVersion(version+1)
		if forwardErr, backwardErr := CheckSuccessor(earlier, later), CheckSuccessor(later, earlier); forwardErr != nil || backwardErr == nil {
			t.Errorf("version=%d: forwardErr=%v, backwardErr=%v", version, forwardErr, backwardErr)
		}
	}
}

func TestInvalidGrowthIsRejected(t *testing.T) {
	grown, _ := loadText(t, grownText)
	for _, test := range []struct{ old, new, expected string }{
		{`"fra-0", "fra-1"]`, `"fra-0", "lhr-0"]`, `node="lhr-0", which is not in the site`},
		{`"fra-0", "fra-1"]`, `"fra-0", "fra-0"]`, "has 3 nodes on 2 hosts"},
		{`["fra-3", "fra-0", "fra-1"]`, `[]`, "has 0 nodes"},
		{`["fra-3", `, `["fra-2", `, "already leads an initial shard"},
		{addedShardText, addedShardText + ", " + addedShardText, `replicas[0]="fra-3" duplicates`},
		{"map_version = 1, ", "", "map_version=0 must be above 0"},
		{"map_version = 2", "map_version = 1", "map_version=1 duplicates"},
		{"map_version = 2", "map_version = 4294967295", "exceeds the number of added sites and shards"},
		{`name = "fra"`, "name = \"fra\"\nmap_version = 3", "sites[0].map_version=3 must be absent"},
		{"map_version = 2", "", "sites without map_version cannot change"},
		{`"fra-0", "fra-1"]`, `"fra-0", "fra-2"]`, "added_shards[0].replicas cannot change"},
	} {
		next, err := loadText(t, strings.Replace(grownText, test.old, test.new, 1))
		if err == nil {
			err = CheckSuccessor(grown.Cluster, next.Cluster)
		}
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("old=%q new=%q: err=%v, expected %q", test.old, test.new, err, test.expected)
		}
	}
}
