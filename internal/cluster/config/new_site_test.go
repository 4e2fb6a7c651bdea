package config

import "testing"

func TestEveryShardOfANewSiteIsABrokerByDefault(t *testing.T) {
	for _, test := range []struct{ nodeCount, maxBrokerCount, shardCount, brokerCount int }{
		{3, DefaultMaxBrokerCount, 3, 3}, {200, DefaultMaxBrokerCount, 40, 40}, {200, 100, 100, 100}, {200, 12, 40, 12}, {5, 2, 5, 2},
	} {
		if site := MakeSite("fra", test.nodeCount, test.maxBrokerCount); site.ShardCount != test.shardCount || site.GetBrokerCount() != test.brokerCount {
			t.Errorf("site=%+v, expected %+v", site, test)
		}
	}
}
