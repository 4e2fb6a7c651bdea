# A proxy served another site's feed

**Found by** a model that tested reads. One that tested clients found the same in the Go client behind a proxy.

**Symptom.** One node of the proxy's site failed. A stored cursor then got a final `400`, and a consumer without one got the other site's events.

**Cause.** The default of `site` was that of whichever node responded. A Go client took its site from that node too.

**Fix.** The proxy names the site of its first `--url`. A client whose only endpoint is a proxy or balancer leaves the default to it.

**Cost.** None. A client with several proxies as endpoints still names the site of the node that has responded through the first, so it should set the site.

**Test.** `TestLongPollNamesItsSiteAndPosition`.
