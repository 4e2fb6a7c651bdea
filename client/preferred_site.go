package client

import (
	"context"
	"fmt"

	"github.com/escrowd/escrowd/internal/base/linestream"
)

// preferredSite is that of the first endpoint. It is set at most once, so that the default feed never changes.
type preferredSite struct {
	// name is valid once resolved is closed.
	name     string
	resolved chan struct{}
}

func (site *preferredSite) setName(name string) {
	site.name = name
	close(site.resolved)
}

func (site *preferredSite) getName() (name string, isResolved bool) {
	select {
	case <-site.resolved:
		return site.name, true
	default:
		return "", false
	}
}

// resolvePreferredSite takes the response to Connect. If that does not determine the site, it polls the first endpoint.
func (client *Client) resolvePreferredSite(response *layoutResponse) {
	if name := client.findPreferredSite(response); name != "" {
		client.preferredSite.setName(name)
		return
	}
	client.background.Go(func() {
		if name := findSiteOfAddress(client.lifetime, client.endpoints[0], response.cluster.Nodes); name != "" {
			client.preferredSite.setName(name)
			return
		}
		for attemptCount := 0; client.sleepUnlessEnded(client.lifetime, drawBackoff(minRedialBackoff, maxRedialBackoff, attemptCount)); attemptCount++ {
			if response := client.requestLayout(client.lifetime, client.endpoints[0], doubleUpTo(minCallTimeout, maxCallTimeout, attemptCount)); response.err == nil {
				if name := client.findPreferredSite(&response); name != "" {
					client.preferredSite.setName(name)
					return
				}
			}
		}
	})
}

// findPreferredSite returns "" unless response determines the site of the first endpoint.
func (client *Client) findPreferredSite(response *layoutResponse) string {
	for _, node := range response.cluster.Nodes {
		if node.URL == client.endpoints[0] {
			return node.Site
		}
	}
	switch endpointSite := response.header.Get(linestream.SiteHeader); {
	case len(response.cluster.Sites) == 1:
		return response.site
	case response.baseURL != client.endpoints[0] || endpointSite == linestream.UnknownSite:
		return ""
	case endpointSite != "":
		return endpointSite
	default: // A node of the previous release sends no such header.
		return response.site
	}
}

// findSiteOfAddress returns "" unless endpoint is another name for the addresses of nodes of exactly one site.
func findSiteOfAddress(ctx context.Context, endpoint string, nodes []Node) (site string) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	for _, node := range nodes {
		isSame := node.Site != site && haveSameAddress(ctx, endpoint, node.URL)
		if ctx.Err() != nil || isSame && site != "" {
			return ""
		}
		if isSame {
			site = node.Site
		}
	}
	return site
}

// WaitForPreferredSite returns the site of the first endpoint. If that is a load balancer or a proxy in a cluster of
// several sites, it waits until the endpoint has responded once. It returns a known site even if ctx has ended.
func (client *Client) WaitForPreferredSite(ctx context.Context) (string, error) {
	select {
	case <-client.preferredSite.resolved:
	case <-ctx.Done():
	case <-client.lifetime.Done():
		return "", ErrClosed
	}
	if name, isResolved := client.preferredSite.getName(); isResolved {
		return name, nil
	}
	return "", fmt.Errorf("%w: %w", ctx.Err(),
		makeUnavailableError("home_unreachable", "endpoint=%q has not reported its site, which is the default: specify a site", client.endpoints[0]))
}

// GetPreferredSite is WaitForPreferredSite without the wait. Until the site is known, it returns that of the first endpoint
// whose node is known.
func (client *Client) GetPreferredSite() string {
	if name, isResolved := client.preferredSite.getName(); isResolved {
		return name
	}
	for _, link := range client.router.table.Load().endpointLinks {
		if node := link.node.Load(); node != nil {
			return client.router.table.Load().layout.Sites[node.siteIndex].Name
		}
	}
	return client.site
}
