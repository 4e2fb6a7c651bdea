# One failed link inside a site gave a node `503` for its duration

**Found by** a model that read the documented limits, and reproduced this one.

**Symptom.** With only the link between a node and a leader cut, that node answered `home_unreachable`, and stayed ready.

**Cause.** The transport relayed between sites, but not inside one.

**Fix.** A frame for a silent local peer is also sent through a third node. The frame format and the forwarding already existed, for gateways.

Slowness must not create work, and a silent peer has usually stopped. So until a frame has come back through a relay, there is at most one copy per
150 ms for each peer, and 10 a second for each node. A copy that arrives while the direct connection works confirms no relay, so two slow nodes do not
start to send everything twice.

**Cost.** Those copies, while a node is down or paused. The link shows as `relayed`.

**Tests.** `TestFailedLinkInsideASiteIsRelayed` got no response before the fix. `TestSilentLocalPeerCausesFewCopies` bounds the copies.
