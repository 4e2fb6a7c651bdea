package poolview

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// The commands wait 30 s for the next grant.
func TestPartialExportPassesTimeoutsAmongShardsWithoutGrants(t *testing.T) {
	runOnCluster(t, 200, func(t *testing.T, cluster *testCluster) {
		export := &Export{allowPartial: true, backend: NewMapTracker(&apitest.Backend{Cluster: cluster.layout, Respond: func(request protocol.Request) protocol.Response {
			if request.Query.Shard.GetIndex()%10 == 0 {
				time.Sleep(2 * remoteTimeout)
				return protocol.Response{Code: protocol.CodeTimeout}
			}
			return protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{}}
		}}, 0)}
		for siteIndex := range cluster.layout.Sites {
			export.pending = append(export.pending, makeRequests(protocol.OperationListGrants, listSiteShards(cluster.layout, siteIndex), protocol.Query{})...)
		}
		startedAt := time.Now()
		for err := error(nil); err == nil; {
			_, err = export.ReadGrants()
		}
		if silence := time.Since(startedAt); silence >= 30*time.Second || len(export.missingShards) != 100 {
			t.Errorf("got silence=%v and missing_count=%d, expected under 30s and 100", silence, len(export.missingShards))
		}
	})
}
