package client

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// siteCandidateCount is how many nodes of a site are dialled for one shard.
const siteCandidateCount = 3

// incarnationShift orders the terms of a recovered shard, which start again, after those of its earlier incarnations.
const incarnationShift = 40

// router chooses the link for each call. Any node gives the right response, because nodes forward;
// the choice saves a hop and avoids nodes that do not respond.
type router struct {
	client                  *Client
	siteIndex, subsetOffset int
	// idSelectors lists the selectors that new ids may use, in order of preference.
	idSelectors atomic.Pointer[[]*shardSelector]
	// idSiteIndex is the site of the latest new id.
	idSiteIndex atomic.Int32
	// balancerLinks is empty unless the endpoints are load balancers. There are no other links then.
	balancerLinks []*link
	table         atomic.Pointer[nodeTable]
	// rotation spreads attempts over links that are all failing.
	rotation atomic.Uint32

	// layoutLock guards updateNodes, and the time and result of readLayout.
	layoutLock   chan struct{}
	nextLayoutAt time.Duration
	lastCluster  Cluster
	layoutErr    error
}

// nodeTable is immutable.
type nodeTable struct {
	shardMap
	nodesByName map[string]*nodeRoute
	linksByURL  map[string]*link
	hostsByName map[string]*hostRoute
	// links also has those of removed nodes, which may still hold calls.
	links         []*link
	endpointLinks []*link
	// siteLinks lists the links of each site's nodes.
	siteLinks [][]*link
}

// nodeRoute is immutable.
type nodeRoute struct {
	name      string
	host      *hostRoute
	siteIndex int
	// link is nil if the client must not connect to the node itself.
	link *link
}

type hostRoute struct {
	name string
	// stalledUntil is the time at which the latest stall notice for one of the host's nodes expires.
	stalledUntil atomic.Int64
}

type shardRoute struct {
	siteIndex, index int
	idPrefix         atomic.Pointer[string]
	leader           atomic.Pointer[nodeRoute]
	// term is the highest in any layout so far. Only updateNodes uses it.
	term                       uint64
	latency                    latencyTracker
	retries, completionRetries *retryQueue
	// isUnreachable is set while the shard's latest result says so.
	isUnreachable, isProbing atomic.Bool
	// isSpaceLow is from the last layout. Only a node of the shard's site reports it.
	isSpaceLow atomic.Bool
}

func (shard *shardRoute) setLeader(leader *nodeRoute) {
	if leader != nil && leader != shard.leader.Load() {
		shard.leader.Store(leader)
	}
}

func newRouter(client *Client, cluster Cluster, isBehindBalancer bool, subsetOffset int) (*router, error) {
	router := &router{client: client, subsetOffset: subsetOffset, layoutLock: make(chan struct{}, 1), nextLayoutAt: readClock() + minLayoutInterval}
	layout, err := parseLayout(cluster)
	if err != nil {
		return nil, err
	}
	var found bool
	if router.siteIndex, found = layout.FindSite(client.site); !found {
		return nil, fmt.Errorf("escrowd: site=%q is not in the cluster", client.site)
	}
	for index := 0; isBehindBalancer && index < max(minSubsetSize, len(client.endpoints)); index++ {
		router.balancerLinks = append(router.balancerLinks, newLink(client, client.endpoints[index%len(client.endpoints)], true))
	}
	router.table.Store(&nodeTable{links: router.balancerLinks, linksByURL: map[string]*link{}, hostsByName: map[string]*hostRoute{}})
	if err := router.updateNodes(cluster); err != nil {
		return nil, err
	}
	router.idSelectors.Store(&[]*shardSelector{router.table.Load().selectors[router.siteIndex]})
	router.idSiteIndex.Store(int32(router.siteIndex))
	return router, nil
}

// updateNodes adopts a layout's shards, nodes and leaders. Calls must not overlap.
func (router *router) updateNodes(cluster Cluster) error {
	layout, err := parseLayout(cluster)
	if err != nil {
		return err
	}
	previous, client := router.table.Load(), router.client
	extended := router.extendMap(previous.shardMap, layout, cluster.MapVersion)
	table := &nodeTable{
		shardMap:    extended,
		nodesByName: map[string]*nodeRoute{}, linksByURL: maps.Clone(previous.linksByURL), links: slices.Clone(previous.links),
		endpointLinks: router.balancerLinks, siteLinks: make([][]*link, len(extended.shards)), hostsByName: maps.Clone(previous.hostsByName),
	}
	isDirect := len(router.balancerLinks) == 0
	for index := 0; isDirect && index < len(client.endpoints); index++ {
		table.endpointLinks = append(table.endpointLinks, table.ensureLink(client, client.endpoints[index]))
	}
	for _, node := range cluster.Nodes {
		siteIndex, _ := table.layout.FindSite(node.Site)
		host := node.Site + "/" + node.Host
		if table.hostsByName[host] == nil {
			table.hostsByName[host] = &hostRoute{name: host}
		}
		route := &nodeRoute{name: node.Name, host: table.hostsByName[host], siteIndex: siteIndex}
		if isDirect && client.hasEndpointScheme(node.URL) {
			route.link = table.ensureLink(client, node.URL)
			route.link.node.CompareAndSwap(nil, route)
			table.siteLinks[siteIndex] = append(table.siteLinks[siteIndex], route.link)
		}
		table.nodesByName[node.Name] = route
	}
	for _, status := range cluster.Shards {
		if siteIndex, found := table.layout.FindSite(status.Site); found && status.Index >= 0 && status.Index < len(table.shards[siteIndex]) {
			// Unless the term is new, a result may have named a later leader.
			shard, name, term := table.shards[siteIndex][status.Index], status.Leader, uint64(status.Incarnation)<<incarnationShift|status.Term
			if known := shard.leader.Load(); known != nil && term <= shard.term {
				name = known.name
			}
			switch {
			case siteIndex != router.siteIndex:
			case previous.nodesByName == nil:
				shard.isUnreachable.Store(status.LeaderMissing)
			case shard.latency.getSampleAge(readClock()) < 1: // A recent result is better evidence than one node's view.
			case status.LeaderMissing:
				shard.isUnreachable.Store(true)
			case shard.isUnreachable.Load():
				table.selectors[siteIndex].startProbe(shard) // Otherwise the next id would avoid a shard that has returned.
			}
			shard.isSpaceLow.Store(status.LowSpace)
			shard.term = max(shard.term, term)
			shard.setLeader(table.nodesByName[name])
		}
	}
	router.table.Store(table)
	for _, link := range table.endpointLinks {
		link.resolveNodeName(table)
	}
	return nil
}

func (table *nodeTable) ensureLink(client *Client, url string) *link {
	if table.linksByURL[url] == nil {
		table.linksByURL[url] = newLink(client, url, false)
		table.links = append(table.links, table.linksByURL[url])
	}
	return table.linksByURL[url]
}

// hasEndpointScheme is false for a node behind a TLS proxy, whose own URL would get the token in plaintext.
func (client *Client) hasEndpointScheme(url string) bool {
	scheme, _, _ := strings.Cut(client.endpoints[0], "//")
	return strings.HasPrefix(url, scheme)
}

func (router *router) findNode(name string) *nodeRoute { return router.table.Load().nodesByName[name] }

func (router *router) findShard(id string) (*shardRoute, error) {
	table := router.table.Load()
	shard, err := table.layout.GetHomeShard(id)
	if err != nil {
		return nil, err
	}
	return table.shards[shard.GetSiteIndex()][shard.GetIndex()], nil
}

// findLeaderLink returns a link that ends at the shard's leader, or nil.
func (router *router) findLeaderLink(shard *shardRoute) *link {
	leader := shard.leader.Load()
	if leader == nil {
		return nil
	}
	for _, link := range router.balancerLinks {
		if link.endsAtNode(leader) && link.isReady() {
			return link
		}
	}
	return leader.link
}

// selectLink prefers the shard's leader. A write for another site prefers the leader of a local broker
// instead. That node is not slow, usually has a connection there and follows failovers, whereas
// the client would need three inter-site round trips to connect, to each of hundreds of nodes.
func (router *router) selectLink(call *itemCall) *link {
	shard := call.shard
	table, preferred := router.table.Load(), router.findLeaderLink(shard)
	// Each stream to a silent site would otherwise cost a timeout. call.err is that of the previous attempt's link.
	hasFailedLocally := call.attemptCount >= siteCandidateCount && call.err != nil && !errors.Is(call.err, ErrOverloaded)
	if localIndex := router.selectEntrySite(shard); shard.siteIndex != router.siteIndex && shard.siteIndex != localIndex && !call.isRead && !hasFailedLocally {
		preferred = router.findLeaderLink(table.shards[localIndex][shard.index%table.layout.Sites[localIndex].GetBrokerCount()])
	}
	if links := router.balancerLinks; preferred == nil && len(links) > 0 {
		links[shard.index%len(links)].ensureDialled()
	}
	if preferred != nil {
		if call.canUseLink(preferred) {
			return preferred
		}
		preferred.ensureDialled()
	}
	return router.selectForwarder(table, call)
}

// selectEntrySite returns the index of the site whose nodes should forward a call to shard. The preferred site's own
// calls stay there although new ids have left it, since a caller may never make another id.
func (router *router) selectEntrySite(shard *shardRoute) int {
	if shard.siteIndex == (*router.idSelectors.Load())[0].siteIndex {
		return shard.siteIndex
	}
	return int(router.idSiteIndex.Load())
}

func (call *itemCall) canUseLink(link *link) bool { return link != call.avoidedLink && link.isUsable() }

// selectForwarder opens a connection only if no open one is usable.
func (router *router) selectForwarder(table *nodeTable, call *itemCall) *link {
	shard, localIndex := call.shard, router.selectEntrySite(call.shard)
	local, home := table.siteLinks[localIndex], table.siteLinks[shard.siteIndex]
	var remoteLink *link
	for _, links := range [][]*link{local, router.balancerLinks} {
		for offset := range links {
			link := links[(shard.index+call.attemptCount+offset)%len(links)]
			if !link.isOpen.Load() || !call.canUseLink(link) {
				continue
			}
			if node := link.node.Load(); node == nil || node.siteIndex == localIndex {
				return link
			}
			remoteLink = cmp.Or(remoteLink, link)
		}
	}
	if remoteLink != nil {
		return remoteLink
	}
	// Later attempts go further along the ring, since the shard's replicas may have moved.
	ringIndex := shard.index + call.attemptCount/siteCandidateCount*siteCandidateCount
	candidates := slices.Concat(listRingLinks(local, ringIndex), listRingLinks(home, ringIndex), table.endpointLinks)
	if index := slices.IndexFunc(candidates, call.canUseLink); index >= 0 {
		return candidates[index]
	}
	// A suspected node at least responds.
	if responsive := slices.DeleteFunc(slices.Clone(candidates), func(link *link) bool { return link.isFailing.Load() }); len(responsive) > 0 {
		for _, link := range candidates {
			link.ensureDialled()
		}
		candidates = responsive
	}
	return candidates[router.rotation.Add(1)%uint32(len(candidates))]
}

// listRingLinks returns the links of a site from index on. A shard's replicas start on those nodes.
func listRingLinks(siteLinks []*link, index int) (links []*link) {
	for offset := range min(siteCandidateCount, len(siteLinks)) {
		links = append(links, siteLinks[(index+offset)%len(siteLinks)])
	}
	return links
}
