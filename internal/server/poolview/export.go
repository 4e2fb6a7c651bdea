package poolview

import (
	"fmt"
	"io"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// exportShardCount is the number of shards read at once. It bounds an export's memory.
const exportShardCount = 16

// Export iterates over the granted ids of one pool. It holds no resource, and it has at most one
// page outstanding per shard, so a slow reader slows the scan.
type Export struct {
	backend      *MapTracker
	allowPartial bool
	pending      []protocol.Request
	// missingShards names the shards that did not list all their grants.
	missingShards []string
	// failedRoundCount counts the rounds in which a page has failed, since the last round that had a grant.
	failedRoundCount int
}

// StartExport checks that the pool exists and that every shard responds, so that most failures come
// before the first byte of output. With allowPartial, shards that do not respond are skipped, and are
// reported only after the grants of all others.
func (view *View) StartExport(pool string, allowPartial bool) (*Export, protocol.Code) {
	audit, code := view.AuditPool(pool)
	switch {
	case code != protocol.CodeOK:
		return nil, code
	case audit.Totals.Deleted:
		return nil, protocol.CodePoolNotFound
	case audit.HasUnreachableShard() && !allowPartial:
		return nil, protocol.CodeHomeUnreachable
	}
	export := &Export{backend: view.backend, allowPartial: allowPartial}
	for _, part := range audit.Shards {
		if part.Reachable {
			export.pending = append(export.pending, protocol.Request{Operation: protocol.OperationListGrants, Pool: pool, Query: &protocol.Query{Shard: part.Shard}})
		} else {
			export.addMissingShard(part.Shard)
		}
	}
	if audit.hasUnlistedShards {
		export.missingShards = append(export.missingShards, "(not in this node's configuration)")
	}
	return export, protocol.CodeOK
}

func (export *Export) addMissingShard(shard topology.ShardID) {
	export.missingShards = append(export.missingShards, export.backend.GetCluster().FormatShard(shard))
}

// handleFailedPage reports the shard as missing. The page may only have waited for a cart's return, which can last as long as
// another shard's outage, so a partial export continues without such carts until the shard fails again.
func (export *Export) handleFailedPage(request protocol.Request) {
	if request.Query.SkipsUnfinishedReturns {
		return
	}
	export.addMissingShard(request.Query.Shard)
	if export.allowPartial {
		request = makeNextPageRequest(request, request.Query.Cursor)
		request.Query.SkipsUnfinishedReturns = true
		export.pending = append(export.pending, request)
	}
}

// ReadGrants returns the next grants, which may be none. After the last ones it returns io.EOF, or
// an error that names the missing shards.
func (export *Export) ReadGrants() ([]protocol.Grant, error) {
	if len(export.missingShards) > 0 && (!export.allowPartial || len(export.pending) == 0) {
		return nil, fmt.Errorf("shards=%s did not list all their grants", strings.Join(export.missingShards, ","))
	}
	if len(export.pending) == 0 {
		return nil, io.EOF
	}
	// Rounds double after a failure. Lost shards would otherwise silence the export for longer than its reader waits.
	count := min(len(export.pending), exportShardCount<<export.failedRoundCount)
	requests, hasFailure := export.pending[:count], false
	export.pending = export.pending[count:]
	var grants []protocol.Grant
	for index, response := range executeWithin(export.backend, 2*remoteTimeout, requests...) {
		if response.Code != protocol.CodeOK {
			hasFailure = true
			export.handleFailedPage(requests[index])
			continue
		}
		grants = append(grants, response.Report.Grants...)
		if cursor := response.Report.NextCursor; cursor != "" {
			export.pending = append(export.pending, makeNextPageRequest(requests[index], cursor))
		}
	}
	if len(grants) > 0 {
		export.failedRoundCount = 0
	} else if hasFailure {
		export.failedRoundCount++
	}
	return grants, nil
}
