package cli

import (
	"errors"
	"testing"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/client"
)

func TestRemovalWaitsForOffSiteCopiesOfOtherSites(t *testing.T) {
	for _, test := range []struct {
		site      string
		copy      *api.CopyStatus
		isRefused bool
	}{
		{"iad", nil, true},
		{"iad", &api.CopyStatus{}, true},
		{"iad", &api.CopyStatus{Holder: "fra-0"}, true},
		{"iad", &api.CopyStatus{Holder: "fra-1", Problem: "incomplete"}, true},
		{"iad", &api.CopyStatus{Holder: "fra-1", LagBytes: 100}, false},
		{"fra", nil, false},
	} {
		status := client.ClusterStatus{
			Nodes:  []client.NodeStatus{{Node: client.Node{Name: "fra-0", Site: "fra", Drained: true}}},
			Shards: []client.ShardStatus{{Shard: client.Shard{Name: test.site + "/0", Site: test.site}, State: api.ShardServing, Copy: test.copy}},
		}
		if err := checkRemoval(&status, "fra-0"); errors.Is(err, errNodeNeeded) != test.isRefused {
			t.Errorf("site=%s copy=%+v: err=%v, expected isRefused=%t", test.site, test.copy, err, test.isRefused)
		}
	}
}
