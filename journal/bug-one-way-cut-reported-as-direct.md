# A link with a one-way cut was reported as direct, and then not at all

**Found by** `TestFailedLinkIsRelayedUntilItHeals/request_direction`, which failed in 1 of 20 runs on a busy machine.

**Symptom.** Only the outgoing direction of a link was cut, and requests went through a relay. The status said "direct" for 2 s more, and then
omitted the link for 0.3 s. No request was affected.

**Cause.** Any direct frame counted as a working link, although the peer's frames say nothing of the other direction. They ended when the peer
closed the connection, and the link was listed again only after its silence timeout. The test read the status once, normally after both periods.
Silence is counted in ticks, so a busy machine can lengthen them. Which of the two the failed run met is unknown.

**Fix.** A link is relayed while the other site asks for a relay, and the peer's last direct frame had no fresh echo of one of this node's. Routing is unchanged.

**Cost.** An idle peer can count as relayed while a relay is in use for another node of its site.

**Test.** `TestOneWayCutIsReportedAsRelayedThroughout` reads the status after each request for 4 s, and showed both periods before the fix. The
first test is unchanged. Both passed 20 runs on a saturated machine.

**Examined and unchanged.** A killed peer's link is omitted for the 0.3 s in which its state is unknown. A dead peer behind a relayed link is listed as relayed, since the entry describes the path to its site.
Requiring a frame from the peer itself was rejected on paper: idle peers would be `unreachable`, which pages.
