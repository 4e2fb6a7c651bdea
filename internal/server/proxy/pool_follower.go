package proxy

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/httpapi"
)

const (
	changesTimeout = 2 * time.Second
	// minSnapshotInterval limits the work behind a balancer that picks another node, and thus another epoch, for each request.
	minSnapshotInterval = 5 * time.Second
)

// poolFollower reads the changes of a node's table with the token of a caller.
type poolFollower struct {
	// upstream stays the same until it fails, because another one may use another node.
	upstream atomic.Pointer[upstream]
	// Only fetchChanges uses these.
	lastSnapshotAt, nextRequestAt time.Time
}

func (follower *poolFollower) offerUpstream(offered *upstream) {
	if follower.upstream.Load() == nil {
		follower.upstream.Store(offered)
	}
}

// fetchChanges implements poolview.FetchChanges, for one call at a time.
func (follower *poolFollower) fetchChanges(since protocol.ChangePosition) *protocol.ChangePage {
	followed := follower.upstream.Load()
	if followed == nil || time.Now().Before(follower.nextRequestAt) {
		return nil
	}
	page := followed.requestChanges(since)
	if page == nil {
		follower.upstream.Store(nil)
	} else if !page.IsLoading && page.Next.Epoch != since.Epoch {
		follower.nextRequestAt, follower.lastSnapshotAt = follower.lastSnapshotAt.Add(minSnapshotInterval), time.Now()
	}
	return page
}

// requestChanges returns nil after any failure. Reads are then relayed, and report the cause.
func (upstream *upstream) requestChanges(since protocol.ChangePosition) *protocol.ChangePage {
	ctx, cancel := context.WithTimeout(upstream.lifetime, changesTimeout)
	defer cancel()
	target := fmt.Sprintf("%s?epoch=%d&version=%d&index=%d&base_version=%d", httpapi.PoolChangesPath, since.Epoch, since.Version, since.NextIndex, since.BaseVersion)
	response, err := upstream.client.Load().SendRequest(ctx, http.MethodGet, target, nil, nil)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil
	}
	encoded, err := io.ReadAll(io.LimitReader(response.Body, protocol.MaxPacketBytes))
	if err != nil || response.Header.Get("Content-Type") != httpapi.ContentTypePoolChanges {
		return nil
	}
	page := &protocol.ChangePage{}
	if _, err := page.UnmarshalMsg(encoded); err != nil {
		return nil
	}
	return page
}
