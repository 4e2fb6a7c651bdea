# `cursor=now` skipped events when a long poll moved

**Found by** a model that tested reads.

**Symptom.** A consumer had waited 3 s when its node was paused. It never got the next five events, and saw no error.

**Cause.** The client and the proxy repeated the request at another node, which resolved `now` again.

**Fix.** Both first resolve it without a wait. The shipped balancers do not repeat such a read. Returning at once from the node would have been simpler, but breaks a caller that waits for the next event with one request.

**Cost.** One more request at a consumer's start.

**Test.** `TestLongPollNamesItsSiteAndPosition`. The balancers' rule has no test.

## The proxy's fix dropped an event

**Found by** a model that tested the proxy, on real processes. No release has this fault.

A node finds the end of the feed and then reads on, so the page that resolves `now` can have an event. The proxy kept only that page's cursor: 20 of 20 consumers of a remote site
missed one of a cart's two events. It now responds with such a page, as the Go client does. **Test.** `TestLongPollReturnsTheEventsThatItsFirstReadFound`.
