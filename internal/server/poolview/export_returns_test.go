package poolview

import (
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestPartialExportContinuesAfterAnUnfinishedReturn(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		backend := &apitest.Backend{Cluster: cluster.layout, Respond: func(request protocol.Request) protocol.Response {
			switch query := request.Query; {
			case query.Cursor == "":
				return protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{Grants: []protocol.Grant{{ID: "newer"}}, NextCursor: "returning"}}
			case query.SkipsUnfinishedReturns:
				return protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{Grants: []protocol.Grant{{ID: "older"}}}}
			}
			return protocol.Response{Code: protocol.CodeTimeout}
		}}
		for allowPartial, expected := range map[bool][]string{false: {"newer"}, true: {"newer", "older"}} {
			export := &Export{allowPartial: allowPartial, backend: NewMapTracker(backend, 0)}
			export.pending = makeRequests(protocol.OperationListGrants, listSiteShards(cluster.layout, 0)[:1], protocol.Query{})
			var ids []string
			var err error
			for err == nil {
				var grants []protocol.Grant
				grants, err = export.ReadGrants()
				for _, grant := range grants {
					ids = append(ids, grant.ID)
				}
			}
			if !slices.Equal(ids, expected) || errors.Is(err, io.EOF) || len(export.missingShards) != 1 {
				t.Errorf("allowPartial=%t: got ids=%v and err=%v, expected %v and one missing shard", allowPartial, ids, err, expected)
			}
		}
	})
}
