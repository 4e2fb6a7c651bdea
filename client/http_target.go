package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
)

// httpTarget is the node for the calls that do not use a stream. It is immutable. Failures move it through a cycle: the
// endpoints, and then siteCandidateCount nodes of each of their sites. Those differ from cycle to cycle, so every node is
// tried in the end, and an unresponsive site of any size delays a call by only a few timeouts.
type httpTarget struct {
	url        string
	cycleIndex int
}

// errNodeUnavailable stands for a 503 whose document was not read.
var errNodeUnavailable = errors.New("responded with status=503")

// httpRoute selects the nodes of one call. A node that gives it 503 may be full or cut off from its peers, but every other
// may give the same, or be silent. So the call continues at Client.httpFallback, and other calls follow only once that decides it.
type httpRoute struct {
	client *Client
	// refused is the target that gave the call's first 503, or nil.
	refused *httpTarget
}

func (route *httpRoute) getCursor() *atomic.Pointer[httpTarget] {
	if route.refused == nil {
		return &route.client.httpTarget
	}
	return &route.client.httpFallback
}

// recordResult follows an attempt at target, which came from getCursor.
func (route *httpRoute) recordResult(target *httpTarget, err error) {
	client := route.client
	problem, isProblem := errors.AsType[*Error](err)
	isRefused := errors.Is(err, errNodeUnavailable) || isProblem && problem.Is(ErrUnavailable)
	hasNoRetry := client.returnsOverload && errors.Is(err, ErrOverloaded)
	if isProblem && isRefused && !problem.Is(ErrOverloaded) && !isSplitError(problem) {
		client.closeBalancerConnections()
	}
	switch {
	case isRefused && route.refused == nil && !hasNoRetry:
		route.refused = target
		if fallback := client.httpFallback.Load(); fallback == nil || fallback.url == target.url {
			client.httpFallback.CompareAndSwap(fallback, client.selectNextTarget(target))
		}
	case isRefused || err != nil && (!isProblem || problem.Is(ErrUnexpectedResponse)):
		route.getCursor().CompareAndSwap(target, client.selectNextTarget(target))
	case route.refused != nil:
		client.httpTarget.CompareAndSwap(route.refused, target)
	}
}

func (client *Client) selectNextTarget(failed *httpTarget) *httpTarget {
	endpoints, cycleIndex := client.endpoints, failed.cycleIndex+1
	if cycleIndex < len(endpoints) {
		return &httpTarget{endpoints[cycleIndex], cycleIndex}
	}
	table, siteIndexes := client.router.table.Load(), client.router.listEndpointSites()
	for ; cycleIndex < len(endpoints)+siteCandidateCount*len(siteIndexes); cycleIndex++ {
		offset := cycleIndex - len(endpoints)
		candidates := slices.DeleteFunc(slices.Clone(table.siteLinks[siteIndexes[offset/siteCandidateCount]]), func(link *link) bool {
			return link.url == failed.url || slices.Contains(endpoints, link.url)
		})
		// An idle stream stays open to a paused node, so only a site's first candidate is chosen by its stream.
		if offset%siteCandidateCount == 0 && slices.ContainsFunc(candidates, (*link).isReady) {
			candidates = slices.DeleteFunc(candidates, func(link *link) bool { return !link.isReady() })
		}
		if len(candidates) > 0 {
			return &httpTarget{candidates[rand.N(len(candidates))].url, cycleIndex}
		}
	}
	return &httpTarget{endpoints[0], 0}
}

// listEndpointSites returns the indexes of the sites that the endpoints are known to be in, and of the client's own.
func (router *router) listEndpointSites() (siteIndexes []int) {
	for _, link := range router.table.Load().endpointLinks {
		if node := link.node.Load(); node != nil && !slices.Contains(siteIndexes, node.siteIndex) {
			siteIndexes = append(siteIndexes, node.siteIndex)
		}
	}
	if !slices.Contains(siteIndexes, router.siteIndex) {
		siteIndexes = append(siteIndexes, router.siteIndex)
	}
	return siteIndexes
}

// restoreHTTPTarget returns to the first endpoint if that is ready, or else to another ready node of its site.
func (client *Client) restoreHTTPTarget(ctx context.Context) {
	current, candidates := client.httpTarget.Load(), []string{client.endpoints[0]}
	siteLinks := client.router.table.Load().siteLinks[client.router.listEndpointSites()[0]]
	if len(siteLinks) > 0 && !slices.ContainsFunc(siteLinks, func(link *link) bool { return link.url == current.url }) {
		candidates = append(candidates, siteLinks[rand.N(len(siteLinks))].url)
	}
	for index := 0; index < len(candidates) && current.url != client.endpoints[0]; index++ {
		attemptContext, cancel := context.WithTimeout(ctx, 2*minCallTimeout)
		_, err := client.exchangeJSON(attemptContext, candidates[index], call{method: http.MethodGet, path: "/readyz", output: &struct{}{}})
		if cancel(); err == nil {
			client.httpTarget.Store(&httpTarget{candidates[index], 0})
			return
		}
	}
}

// closeBalancerConnections lets the next call reach another node. Behind TCP passthrough, a connection always ends at the same one.
func (client *Client) closeBalancerConnections() {
	if len(client.router.balancerLinks) > 0 {
		client.connections.CloseIdleConnections()
	}
}

// leaveIsolatedNode moves the HTTP calls to a ready target with a cycleIndex below cycleLimit, if the node that has returned
// cluster lacks a leader in its own site and is not ready. Its reads would be incomplete, which is no failure that moves a call.
func (client *Client) leaveIsolatedNode(ctx context.Context, cluster Cluster, cycleLimit int) {
	node := client.router.findNode(cluster.Node)
	if node == nil || !slices.ContainsFunc(cluster.Shards, func(shard Shard) bool {
		return shard.LeaderMissing && shard.Site == client.router.table.Load().layout.Sites[node.siteIndex].Name
	}) {
		return
	}
	client.closeBalancerConnections()
	ctx, cancel := context.WithTimeout(ctx, minCallTimeout)
	defer cancel()
	current := client.httpTarget.Load()
	if cycleLimit == 1 || client.connections.CheckReadiness(ctx, current.url) == nil {
		return
	}
	var probes sync.WaitGroup
	for candidate := (&httpTarget{client.endpoints[0], 0}); ; {
		probed := candidate
		probes.Go(func() {
			if client.connections.CheckReadiness(ctx, probed.url) == nil {
				client.httpTarget.CompareAndSwap(current, probed)
				cancel()
			}
		})
		if candidate = client.selectNextTarget(candidate); candidate.cycleIndex == 0 || candidate.cycleIndex >= cycleLimit {
			break
		}
	}
	probes.Wait()
}
