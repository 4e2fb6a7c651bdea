# A probe cancelled the calls of a distant client

**Found by** a model that tested the commands on real processes.

**Symptom.** With TLS and a round trip of 300 ms, every refused `pool delete` reported an unknown outcome.

**Cause.** The probe for a paused node had 500 ms for the three round trips of a new connection. It cancelled the healthy attempt, and the retry's refusal was masked.

**Fix.** The timeout restarts after the TCP and the TLS handshake. That alone still failed behind a TCP proxy, where the TLS handshake takes two round trips,
so it also gets twice the time of a call's latest one. A model that reviewed this found that a handshake with a paused node then delayed later failovers by 4 s.
The allowance is now at most twice the timeout, and abandoned dials do not count (`TestHandshakeWithAPausedNodeDoesNotDisableProbes`).

**Cost.** A paused node is noticed one round trip later.

**Tests.** `TestProbeTimesOutEachRoundTripOfANewConnection` and `TestProbeAllowsForTheObservedHandshake` fail without the fix.

## Round trips over 500 ms

**Symptom.** A pool call was still repeated, and its refusal masked. The new test showed the same for the first grant on a stream, whose timeout starts at 250 ms.

**Fix.** Both timeouts are at least twice the shortest response time of any HTTP call. A client reads the layout first, so it always has one.

**Cost.** Beyond a round trip of 250 ms, a paused node is noticed after twice that.

**Test.** `TestRefusalsOfADistantNodeAreNotMasked` uses a proxy with a delay of 800 ms, and failed for both calls. It replaces an expected failure whose client had never had a response, and so could not tell distance from a pause.

## One slow response passed for the round trip

A second model reviewed that fix, and paused a node for 0.9 s while a client connected. A grant at a leader that was paused next took 1.85 s instead of 0.33 s, because the only sample stood until the next read of the layout.
A first sample that would raise a timeout is now followed by a probe, and the grant takes 0.32 s. `TestOneSlowResponseIsNotTakenForTheRoundTrip` fails without that.

## A failover from a near node

**Symptom.** The shortest response time was the nearest node's. After a failover to a distant one, each pool call was cancelled once, and its refusal masked.

**Fix.** A probe's timeout is also at least twice the shortest response time of its own host, which probes measure too.

**Cost.** If a host's only sample was slow, its pause is noticed later, until its next response.

**Limit.** A node that has never responded cannot be told from a paused one. The call that fails over has a doubled timeout of 1 s, so only a longer round trip masks that one refusal.
A stream's first timeout still depends on the nearest node alone.

**Test.** `TestRefusalsAreNotMaskedAfterAFailoverToADistantNode` failed before. `TestKnownBugFirstRefusalOfAVeryDistantNodeIsMasked` shows the limit.

**Review.** A second model read the fix, and saw its test fail without it.

A third model made a real proxy fail over to a node 850 ms away. Four of four calls got their `pool_deleted` in one round trip, and a pause of that node cost one `503` after 2 s.
