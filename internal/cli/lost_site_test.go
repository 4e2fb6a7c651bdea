package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/longtest"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

func TestPoolsOfLostSite(t *testing.T) {
	longtest.SkipByDefault(t)
	const lostSite, expectedLimit = 2, 60_000 + 5000 - 300 - 20
	layout := apitest.NewCluster(1, "fra", "iad", "sfo")
	makePoolName := func(prefix string, originSite int) string {
		for index := 0; ; index++ {
			if name := fmt.Sprint(prefix, index); layout.GetOrigin(name).GetSiteIndex() == originSite {
				return name
			}
		}
	}
	show, deleted, pending := makePoolName("show-", lostSite), makePoolName("deleted-", lostSite), makePoolName("pending-", 0)

	ctx, cancel := context.WithTimeout(t.Context(), saleTimeout)
	defer cancel()
	basePort, err := devcluster.FindFreePorts(t.Context(), 2*len(layout.Sites))
	requireNoError(t, err)
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Directory: t.TempDir(), IsTemporary: true, SiteCount: len(layout.Sites), NodesPerSite: 1, BasePort: basePort,
		RoundTrip: func(int, int) time.Duration { return 2 * time.Millisecond }, Logger: slog.New(slog.DiscardHandler),
	})
	requireNoError(t, err)
	t.Cleanup(cluster.Stop)
	remote, err := client.Connect(ctx, client.Config{Endpoints: []string{cluster.GetManifest().Sites[0].Nodes[0].URL}})
	requireNoError(t, err)
	t.Cleanup(remote.Close)
	adjustShow := func(id string, delta int64) {
		t.Helper()
		_, err := remote.AdjustPool(ctx, client.Adjustment{ID: id, Pool: show, Delta: delta})
		requireNoError(t, err)
	}
	for _, name := range []string{show, deleted, pending} {
		_, err := remote.CreatePool(ctx, client.PoolRequest{Name: name, Limit: 60_000})
		requireNoError(t, err)
	}
	adjustShow("@fra:raise", 5000)
	adjustShow("@sfo:decrease", -300)
	// Every shard acknowledges the tombstone, which follows the adjustments on the same connections.
	requireNoError(t, remote.DeletePool(ctx, deleted, false))
	requireNoError(t, cluster.KillNode("sfo-0"))
	adjustShow("@iad:decrease", -20)
	requireNoError(t, cluster.KillNode("fra-0"))
	requireNoError(t, cluster.StartNode("fra-0"))

	if pool, err := remote.GetPool(ctx, show); err != nil || pool.Limit != expectedLimit || pool.Complete {
		t.Errorf("pool=%+v err=%v, expected an incomplete pool with limit=%d", pool, err, expectedLimit)
	}
	if pool, err := remote.GetPool(ctx, deleted); !errors.Is(err, client.ErrPoolNotFound) {
		t.Errorf("pool=%+v err=%v, expected pool_not_found", pool, err)
	}
	if err := remote.DeletePool(ctx, pending, true); !errors.Is(err, client.ErrRightsUnreachable) || !strings.Contains(err.Error(), "pending_sites=sfo ") {
		t.Errorf("err=%v, expected rights_unreachable with pending_sites=sfo", err)
	}
	if list, err := remote.ListPools(ctx); err != nil || len(list.Pools) != 1 || list.Pools[0].Limit != expectedLimit {
		t.Errorf("list=%+v err=%v, expected one pool with limit=%d", list, err, expectedLimit)
	}
}
