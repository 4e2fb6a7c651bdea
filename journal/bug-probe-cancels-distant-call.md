# A probe cancelled the calls of a distant client

**Found by** a model that tested the commands on real processes.

**Symptom.** With TLS and a round trip of 300 ms, every refused `pool delete` reported an unknown outcome.

**Cause.** The probe for a paused node had 500 ms for the three round trips of a new connection. It cancelled the healthy attempt, and the retry's refusal was masked.

**Fix.** The timeout restarts after the TCP and the TLS handshake. That alone still failed behind a TCP proxy, where the TLS handshake takes two round trips,
so it also gets twice the time of a call's latest one. A model that reviewed this found that a handshake with a paused node then delayed later failovers by 4 s.
The allowance is now at most twice the timeout, and abandoned dials do not count (`TestHandshakeWithAPausedNodeDoesNotDisableProbes`).

**Cost.** A paused node is noticed one round trip later. A round trip of over 500 ms still costs a retry, which masks a refused deletion (`TestKnownBugProbeCancelsTheFirstAttemptAtADistantNode`).

**Tests.** `TestProbeTimesOutEachRoundTripOfANewConnection` and `TestProbeAllowsForTheObservedHandshake` fail without the fix.
