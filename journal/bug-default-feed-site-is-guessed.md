# The default feed was another site's while the first balancer did not respond

**Found by** a model that tested the clients.

**How it showed.** With one balancer per site and one paused node, `escrowd events` printed the second site's feed, and exited with 0.

**Cause.** The client took the site of the first endpoint that had responded. Through a proxy, it took that of the responding node.

**Fix.** The site of the first endpoint is resolved once, from the layout or from that endpoint's own `Escrowd-Site` header, and a read without a site waits for it. This replaces the rule that left the site to a sole endpoint, which did not cover two proxies.

**Cost.** In a cluster of several sites, a read without a site fails if the first endpoint is no node of the layout and has not responded since `Connect`.

**Test.** `TestDefaultFeedIsAlwaysThatOfTheFirstEndpoint`, `TestProxyReportsItsSiteWhileAnotherSiteResponds`. `TestLongPollNamesItsSiteAndPosition` now expects the client to name the site.

## A node under another name

**Found by** a model that tested the commands. If the first URL named a node by a DNS name where the cluster file has an address, and that node was down, the default feed waited for it.
The client now compares the resolved addresses before it polls. The URL of a removed node still has no site. **Test.** `TestFirstEndpointThatIsDownHasTheSiteOfItsAddress`.
