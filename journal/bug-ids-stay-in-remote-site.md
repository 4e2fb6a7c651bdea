# New ids stayed in the remote site for good

**Found by** a model that tested the proxy on running nodes.

**Symptom.** A proxy whose local endpoint was dead at its start made only remote ids, although its site served on the other nodes. So did proxies that started behind
one load balancer per site during an outage. Their sales stopped at the next cut.

**Cause.** A site became eligible only when a stream to one of its *endpoints* had opened. Behind a balancer, the `503` page counted as a refusal of WebSocket,
so the link counted as open, never had a handshake, and never learned its site.

**Fix.** A stream to any node of the site makes it eligible, and the client dials those in turn while the endpoint fails. After a refused upgrade it reads
`GET /v1/cluster` there. If that works, the refusal is real and the response names the site; if not, the connection has failed and is redialled.
Deciding by the refusal's status was rejected: a balancer that mishandles the upgrade can respond with `502` too, and one that really refuses would still have no site.
Calls are forwarded through the site of the new ids, no longer through the one that responded to `Connect`.

**Cost.** One more request for each refused upgrade, and up to 20 dials a second to a listed site that has never responded.

**Tests.** `TestIDsUseFirstSiteAlthoughItsEndpointIsUnresponsive` and `TestIDsReturnToSiteWhoseBalancerHadNoNodeAtConnect` in `client`.
