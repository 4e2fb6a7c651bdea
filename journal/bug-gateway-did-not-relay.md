# A gateway dropped frames at a failed link inside its site

**Found by** a model that checked a record of clients' requests while single links failed.

**Symptom.** Only the link between two nodes of one site had failed. Eleven seconds later, nodes of another site still got `503 home_unreachable` for its healthy shards, or a response after up to 1.7 s. `121a5fa5` does the same.

**Cause.** A node used its local relay only for its own frames, so a gateway lost those that it forwarded. The source dials the destination after 600 ms of continuous sends, which with the handshake outlasts the failure detector.

**Fix.** A node also relays a frame that it received from another site. The relay receives it from its own site and makes no further copy, so no frame loops. A response no longer returns through a gateway
that reports a failure of that direction. The frames are unchanged, and `121a5fa5` works as the relay.

**Rejected.** The search for a relay sends one copy per 150 ms until a frame returns that way, which a forwarded frame's response never does. The few responses would also have kept the source from dialling the destination,
and so made the loss permanent. Every forwarded frame therefore goes to one relay. If that cannot deliver either, the source dials as before.

**Cost.** Each frame from another site for a stopped node is sent once more inside its site. A slow or paused node whose kernel acknowledges the data gets no copies (`TestGatewayDoesNotDuplicateFramesForASlowPeer`).

**Result.** On 16 real nodes with a round trip of 150 ms, 5 of 287 calls got `503` before. Afterwards none of 589 did, nor any of 303 with the fix on only the link's two ends and `121a5fa5` elsewhere.

**Tests.** `TestGatewayRelaysAroundAFailedLink`, `TestGatewayRelaysAroundAOneWayStall` and `TestForwardedFrameIsRelayedOnce` fail without the fix.

**Review.** A second model ran 10 real nodes with TLS, also mixed with `121a5fa5`, at about 2,000 grants a second from the other site. With one and three links dropped by a firewall, a paused node and a killed one, no call failed and the audit was exact.
The site sent at most 19% more bytes per call.
