# A slow link's calls were refused while it connected

**Found by** a model that reviewed [the failure detector's allowance for slow links](bug-parked-report-was-no-reply.md) on real processes. `121a5fa5` has the bug.

**Symptom.** A node's first call to another site got `503 home_unreachable` in 1 of 8 starts at a round trip of 400 ms, and in all at 500 and 750 ms. At 750 ms, calls sent up to 2.4 s after a heal were refused too.

**Cause.** A new connection and a query take four round trips with TLS. The router refused every call for an unreachable shard at once, and a site of unknown distance was unreachable after 1 s.

**Fix.** A call for an unreachable shard of another site waits for the part of the reconnection that exceeds the promised 2 s, and for 2 s at most. A node also refuses none within 3 s of first awaiting a response from that site.
Neither applies once the site has ever responded within 250 ms. The failure detector is unchanged.

**Rejected.** If every call waited for a query sent after its arrival, each refusal in every cut would take a second. A faster heal is impossible: at 750 ms the handshakes alone take 2.25 s.

**Cost.** Beyond a round trip of 375 ms, each refusal during a cut takes longer: 0.5 s at 500 ms, and 1.5 s at 750 ms. That also holds for a near site whose only responses so far were that late.
A node that starts during a cut refuses its first calls after up to 3 s instead of 1 s.

**Result.** On real processes without TLS, 8 of 8 first calls succeeded at 500 ms, and 7 of 8 at 750 ms. The last refused call was sent 1.2 s after the heal at 500 ms, and at the heal at 750 ms.

**Limit.** The waits must leave time for the call within its 4 s. By calculation they cover round trips of about 600 ms for a first contact with TLS, and 875 ms for a heal (`TestKnownBugCallIsRefusedWhileTheSlowestLinkReconnects`).

**Tests.** `TestCallOutlastsTheReconnectionOfASlowLink`, `TestOnlySlowLinksDelayRefusalsDuringACut` and `TestOnlyTheFirstContactWaitsForASiteOfUnknownDistance` fail without the fix.
`TestFirstCallsOfARestartedNodeSucceedOnSlowLinks` was an expected failure. `TestSlowLinkHealsWithinTheReconnectTime` replaces an expected failure that required the impossible heal of the transport, and checks the time that the router assumes.

**Review.** A second model found on real processes that the wait made `cluster recover` [retire a shard that served](bug-recovery-retires-serving-shard.md#a-node-that-waits-for-its-first-contact), and fixed that.
After restarts during a cut, with up to 16,000 calls a second for the cut-off site, every local grant succeeded, at a node and through the proxy. A first audit or export then takes 3 s instead of 1 s.
With TLS, all first calls succeeded up to 500 ms, and 4 of 6 at 750 ms. No call sent over 1.7 s after a heal was refused. By reading only: an open or close that has waited 2 s for such a site tries no further one, and gets `503`.

The new transport test allows 3.5 s at 750 ms, where the old one required 2.75 s, which is less than four round trips. With the engine's tests it still requires that a call sent 2 s after a heal is not refused, but no test joins the two layers.
