package client

import (
	"crypto/rand"
	"encoding/base32"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const randomByteCount = 16

var idEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// MakeID returns the id for key in the client's site, such as "@fra:order-123". Its shard is a hash of
// the id. The same key gives a different id in another site, so store the id, not the key, if a retry
// may come from there.
func (client *Client) MakeID(key string) string { return "@" + client.site + ":" + key }

// MakePoolID is MakeID at one of width shards that hold the pool's rights, such as "@fra/8~show-1:order-123". Use a
// width of 1, plus 1 for each 2,000 units of the pool. Another width gives a different id.
func (client *Client) MakePoolID(pool string, width int, key string) string {
	return topology.FormatPoolID(client.site, pool, width, key)
}

// NewID returns a new random id, such as "@fra/17:KQ5…", at the shard of the client's site that is
// responding fastest. Make it just before its first use. Prefer NewIDForPool if the pool is known. Both add a restricted token's id prefix.
func (client *Client) NewID() string { return client.NewIDForPool("") }

// NewIDForPool returns a new random id at a responsive shard of the client's site that holds the pool's rights.
// Make it just before its first use. The id is valid for any pool. If pool is "", it is NewID.
func (client *Client) NewIDForPool(pool string) string {
	shard := client.router.selectShard(pool)
	if siteIndex := int32(shard.siteIndex); client.router.idSiteIndex.Load() != siteIndex {
		client.router.idSiteIndex.Store(siteIndex)
	}
	var random [randomByteCount]byte
	var text [2 * randomByteCount]byte
	_, _ = rand.Read(random[:]) // It never fails.
	return *shard.idPrefix.Load() + client.idPrefix + string(idEncoding.AppendEncode(text[:0], random[:]))
}

// NewIDForItems is NewIDForPool for a cart. Its shard holds the rights of the first item, and fetches those of the others.
func (client *Client) NewIDForItems(items []Item) string {
	if len(items) == 0 {
		return client.NewID()
	}
	return client.NewIDForPool(items[0].Pool)
}

// selectShard uses the first site that has a reachable shard for pool, or else the first site.
func (router *router) selectShard(pool string) (first *shardRoute) {
	for _, selector := range *router.idSelectors.Load() {
		// Behind load balancers, the first site's failure may be only a reconnect, and a silent site's streams stay open.
		if first != nil && len(router.balancerLinks) > 0 && !selector.checkResponsive() {
			continue
		}
		shard := selector.selectShard(pool)
		if selector.checkReachable(shard) {
			return shard
		}
		if first == nil {
			first = shard
		}
	}
	return first
}

// updateIDSites orders the sites like their endpoints. A site is added once a stream to one of its nodes has opened.
func (router *router) updateIDSites() {
	var selectors []*shardSelector
	table, previous := router.table.Load(), *router.idSelectors.Load()
	isOpen := func(link *link) bool { return link.isOpen.Load() }
	for _, link := range table.endpointLinks {
		switch node := link.node.Load(); {
		case node != nil && node.siteIndex >= len(table.servingLayout.Sites):
		case node == nil:
			link.ensureDialled()
		case !slices.Contains(previous, table.selectors[node.siteIndex]) && !isOpen(link) && !slices.ContainsFunc(table.siteLinks[node.siteIndex], isOpen):
			link.ensureDialled()
			if siteLinks := table.siteLinks[node.siteIndex]; link.isFailing.Load() && len(siteLinks) > 0 {
				siteLinks[router.rotation.Add(1)%uint32(len(siteLinks))].ensureDialled()
			}
		case !slices.Contains(selectors, table.selectors[node.siteIndex]):
			selectors = append(selectors, table.selectors[node.siteIndex])
		}
	}
	if len(selectors) > 0 {
		router.idSelectors.Store(&selectors)
		if selectors[0] != previous[0] {
			router.idSiteIndex.Store(int32(selectors[0].siteIndex))
		}
	}
}

// probeFallbackSites verifies the other sites while the first is in doubt, so that the next id can use one at once.
func (router *router) probeFallbackSites() {
	selectors := *router.idSelectors.Load()
	if len(router.balancerLinks) > 0 && len(selectors) > 1 && slices.ContainsFunc(selectors[0].getOrder(), func(shard rankedShard) bool {
		return shard.route.isUnreachable.Load() || !router.checkLinkToShard(shard.route)
	}) {
		for _, selector := range selectors[1:] {
			selector.checkResponsive()
		}
	}
}
