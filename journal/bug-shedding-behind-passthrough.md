# One caller's cancellations close other callers' connections behind TCP passthrough

**Found by** a model that read the listener. Another reproduced it on real processes. **It is not fixed.**

**Symptom.** Three busy one-core nodes stood behind the shipped balancers. For 12 s, one caller opened 300 connections a second and closed each 1 ms after its request.
Two others sent 239 grants each. Each row is one run.

| Path | Failures on new connections | On open ones | Nodes marked down |
| --- | --- | --- | --- |
| HAProxy passthrough | 172 | 0 | 6 times, never all at once |
| The same, if the first caller waits for its responses | 0 | 0 | Never |
| HAProxy or nginx with TLS termination | 0 | 0 | Never by HAProxy |

The failures ended within 3 s of that load. A shed connection has carried no request, so its repeat is safe.

**Cause.** [Shedding for stale requests](connection-storms.md#the-clients-queue-sustained-itself) must close a connection before its handshake, when only the source address is known. That is the balancer's.

| Option, on paper | Why not |
| --- | --- |
| Shed by token, or exempt health checks | Both are known only after the handshake, whose cost sustains the overload |
| The PROXY protocol | A new feature, with a list of trusted balancers |
| Spare an address that also has successful requests | A client with a backlog has those too. The rule was tuned on separate machines, where a model on loopback had misled once |

**Test.** `TestKnownBugStaleRequestsShedOtherCallersOfTheirAddress` is expected to fail.
