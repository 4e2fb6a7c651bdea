package eventfeed

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/fakeclock"
)

func TestPageCoversTheReportedMap(t *testing.T) {
	cluster := apitest.NewCluster(4, "fra", "lhr")
	cluster.Sites[1].MapVersion, cluster.Sites[1].AddedShards = 1, []topology.AddedShard{{MapVersion: 2}}
	for _, test := range []struct {
		configuredVersion, reportedVersion uint32
		expectedCount                      int
		isComplete                         bool
	}{{2, 1, 3, true}, {2, 2, 4, true}, {1, 2, 3, false}} {
		fakeclock.RunTest(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			backend := &apitest.Backend{Cluster: cluster.LimitToMapVersion(test.configuredVersion), Respond: func(request protocol.Request) protocol.Response {
				response := (&fakeShard{isEvent: []bool{true}}).readPage(request.Query)
				response.Report.MapVersion = test.reportedVersion
				return response
			}}
			if page := requirePage(t, New(backend, 0), Query{SiteIndex: 1, Limit: 100}); len(page.Events) != test.expectedCount || page.Complete != test.isComplete {
				t.Errorf("test=%+v: got eventCount=%d and complete=%t", test, len(page.Events), page.Complete)
			}
		})
	}
}
