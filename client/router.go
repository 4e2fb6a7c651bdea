package client

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/escrowd/escrowd/internal/topology"
)

const (
	// siteCandidateCount is how many nodes of the home site are tried before the endpoints.
	siteCandidateCount = 3
	probeInterval      = 500 * time.Millisecond
	probeTimeout       = 2 * time.Second
	layoutInterval     = 5 * time.Second
)

// router chooses the node for each request. Any node gives the right answer, because nodes forward;
// the choice saves a hop and avoids nodes that do not answer.
type router struct {
	endpoints []string

	mutex sync.Mutex
	// candidates lists each shard's nodes by preference.
	candidates map[topology.ShardID][]string
	// forwarders lists, for each shard of another site, the nodes of the client's site that get its batches.
	forwarders map[topology.ShardID][]string
	// suspects is the set of nodes that failed a request and have not passed a probe since.
	suspects map[string]bool
	// rotation spreads attempts over candidates that are all suspected.
	rotation int
	// endpointIndex is the endpoint that was last preferred for a shard without a usable candidate.
	endpointIndex int
}

func newRouter(endpoints []string) *router {
	return &router{endpoints: endpoints, suspects: map[string]bool{}}
}

// hasEndpointScheme is false for a node behind a TLS proxy, whose own URL would get the token in plaintext.
func (router *router) hasEndpointScheme(url string) bool {
	scheme, _, _ := strings.Cut(router.endpoints[0], "//")
	return strings.HasPrefix(url, scheme)
}

func (router *router) update(cluster Cluster, ownSite string) {
	urlsByName, urlsBySite := map[string]string{}, map[string][]string{}
	for _, node := range cluster.Nodes {
		if router.hasEndpointScheme(node.URL) {
			urlsByName[node.Name] = node.URL
			urlsBySite[node.Site] = append(urlsBySite[node.Site], node.URL)
		}
	}
	candidates, forwarders := map[topology.ShardID][]string{}, map[topology.ShardID][]string{}
	for _, shard := range cluster.Shards {
		var urls []string
		if leaderURL, found := urlsByName[shard.Leader]; found {
			urls = append(urls, leaderURL)
		}
		siteIndex := slices.IndexFunc(cluster.Sites, func(site Site) bool { return site.Name == shard.Site })
		id := topology.MakeShardID(siteIndex, shard.Index)
		candidates[id] = append(urls, listRingNodes(urlsBySite[shard.Site], shard.Index)...)
		if shard.Site != ownSite {
			forwarders[id] = listRingNodes(urlsBySite[ownSite], shard.Index)
		}
	}
	router.mutex.Lock()
	defer router.mutex.Unlock()
	router.candidates, router.forwarders = candidates, forwarders
	maps.DeleteFunc(router.suspects, func(url string, _ bool) bool {
		return !slices.Contains(router.endpoints, url) && !slices.ContainsFunc(cluster.Nodes, func(node Node) bool { return node.URL == url })
	})
}

// listRingNodes returns the nodes of a site from index on. A shard's replicas start on those, and
// they have connections to the nodes at that index in the other sites.
func listRingNodes(siteURLs []string, index int) (urls []string) {
	for offset := range min(siteCandidateCount, len(siteURLs)) {
		urls = append(urls, siteURLs[(index+offset)%len(siteURLs)])
	}
	return urls
}

// selectForwarder returns a node of the client's site for a shard of another site. Such a node has a
// connection ready and follows a failover within its site's silence timeout. The client would need
// three inter-site round trips to connect, to each of hundreds of nodes.
func (router *router) selectForwarder(shard topology.ShardID) (url string, found bool) {
	router.mutex.Lock()
	defer router.mutex.Unlock()
	return router.findUnsuspected(router.forwarders[shard])
}

// findUnsuspected requires the mutex.
func (router *router) findUnsuspected(urls []string) (url string, found bool) {
	if index := slices.IndexFunc(urls, func(url string) bool { return !router.suspects[url] }); index >= 0 {
		return urls[index], true
	}
	return "", false
}

// selectShardNode also reports whether the node is one of the shard's own candidates. If not, it is the
// next endpoint in turn, so that no single node gets all the calls for a site that is cut off.
func (router *router) selectShardNode(shard topology.ShardID) (url string, isCandidate bool) {
	router.mutex.Lock()
	defer router.mutex.Unlock()
	candidates := router.candidates[shard]
	if url, found := router.findUnsuspected(candidates); found {
		return url, true
	}
	router.endpointIndex = (router.endpointIndex + 1) % len(router.endpoints)
	url = router.selectCandidate(slices.Concat(router.endpoints[router.endpointIndex:], router.endpoints[:router.endpointIndex], candidates))
	return url, slices.Contains(candidates, url)
}

// selectAnyNode prefers the endpoints, and then the nodes that fallbackShard would use.
func (router *router) selectAnyNode(fallbackShard topology.ShardID) string {
	router.mutex.Lock()
	defer router.mutex.Unlock()
	return router.selectCandidate(slices.Concat(router.endpoints, router.candidates[fallbackShard]))
}

func (router *router) selectCandidate(candidates []string) string {
	if url, found := router.findUnsuspected(candidates); found {
		return url
	}
	router.rotation++
	return candidates[router.rotation%len(candidates)]
}

func (router *router) addSuspect(url string) {
	router.mutex.Lock()
	defer router.mutex.Unlock()
	router.suspects[url] = true
}

func (router *router) removeSuspect(url string) {
	router.mutex.Lock()
	defer router.mutex.Unlock()
	delete(router.suspects, url)
}

func (router *router) listSuspects() []string {
	router.mutex.Lock()
	defer router.mutex.Unlock()
	return slices.Collect(maps.Keys(router.suspects))
}

// maintainRoutes probes suspected nodes and rereads the leaders until Close. Probing in the
// background means that no caller's request is spent on a node that is still paused.
func (client *Client) maintainRoutes() {
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for layoutReadAt := time.Now(); ; {
		select {
		case <-client.lifetime.Done():
			return
		case <-ticker.C:
		}
		client.transport.closeIdleConnections()
		ctx, cancel := context.WithTimeout(client.lifetime, probeTimeout)
		var probes sync.WaitGroup
		for _, url := range client.router.listSuspects() {
			probes.Go(func() {
				if _, err := client.exchangeJSON(ctx, url, call{method: http.MethodGet, path: "/readyz", output: &struct{}{}}); err == nil {
					client.router.removeSuspect(url)
				}
			})
		}
		if time.Since(layoutReadAt) >= layoutInterval {
			layoutReadAt = time.Now()
			if cluster, err := client.GetCluster(ctx); err == nil {
				client.router.update(cluster, client.site)
			}
		}
		probes.Wait()
		cancel()
	}
}
