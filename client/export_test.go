package client

func (client *Client) CountOpenStreams() (streamCount int) {
	for _, link := range client.router.table.Load().links {
		if link.isOpen.Load() {
			streamCount++
		}
	}
	return streamCount
}
