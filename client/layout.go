package client

// GetHomeSite returns the site that decides id. If id names an unknown site or shard, it first reads the layout again.
func (client *Client) GetHomeSite(id string) (string, error) {
	shard, err := client.findShard(client.lifetime, id)
	if err != nil {
		return "", err
	}
	return client.router.table.Load().layout.Sites[shard.siteIndex].Name, nil
}

// FindKnownHomeSite is GetHomeSite without a read of the layout, so it never blocks.
func (client *Client) FindKnownHomeSite(id string) (site string, found bool) {
	shard, err := client.router.findShard(id)
	if err != nil {
		return "", false
	}
	return client.router.table.Load().layout.Sites[shard.siteIndex].Name, true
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
