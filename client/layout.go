package client

// GetHomeSite returns the site that decides id. If id names an unknown site or shard, it first reads the layout again.
func (client *Client) GetHomeSite(id string) (string, error) {
	shard, err := client.findShard(client.lifetime, id)
	if err != nil {
		return "", err
	}
	return client.router.table.Load().layout.Sites[shard.siteIndex].Name, nil
}

// GetPreferredSite returns the site of the first endpoint whose node is known. Unlike GetSite, it does not depend on
// which nodes were running at Connect, unless the endpoints are load balancers.
func (client *Client) GetPreferredSite() string {
	for _, link := range client.router.table.Load().endpointLinks {
		if node := link.node.Load(); node != nil {
			return client.router.table.Load().layout.Sites[node.siteIndex].Name
		}
	}
	return client.site
}

// GetSiteCount returns the number of sites in the cluster.
func (client *Client) GetSiteCount() int { return len(client.router.table.Load().layout.Sites) }

// ListSiteURLs returns the last known URLs of the nodes of the client's site, or none behind a load balancer.
func (client *Client) ListSiteURLs() (urls []string) {
	siteIndex, _ := client.router.table.Load().layout.FindSite(client.site)
	for _, link := range client.router.table.Load().siteLinks[siteIndex] {
		urls = append(urls, link.url)
	}
	return urls
}
