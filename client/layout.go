package client

// GetHomeSite returns the site that decides id.
func (client *Client) GetHomeSite(id string) (string, error) {
	shard, err := client.router.findShard(id)
	if err != nil {
		return "", makeInvalidRequestError("%v", err)
	}
	return client.router.layout.Sites[shard.siteIndex].Name, nil
}

// GetSiteCount returns the number of sites in the cluster.
func (client *Client) GetSiteCount() int { return len(client.router.layout.Sites) }

// ListSiteURLs returns the last known URLs of the nodes of the client's site, or none behind a load balancer.
func (client *Client) ListSiteURLs() (urls []string) {
	siteIndex, _ := client.router.layout.FindSite(client.site)
	for _, link := range client.router.table.Load().siteLinks[siteIndex] {
		urls = append(urls, link.url)
	}
	return urls
}
