# The proxy expanded a relayed query beyond the header limit

**Found by** a model that tested reads.

**Symptom.** A list of 900 names with slashes, in a URL of 13 KB, got `200` from a node, and `431` from the proxy whenever that relayed it.

**Cause.** The proxy encoded the parsed query again, which triples each `/`, `:`, `@`, `,` and non-ASCII byte.

**Fix.** Each parameter keeps the caller's encoding if that is shorter.
The proxy's own headers can be longer than the caller's, so a request just below the limit still got `431`. A request with `Via`, which the proxy now sends, has 1 KiB more.

**Cost.** A connection's read buffer grows from 16 to 17 KiB.

**Tests.** `TestRelayedQueryIsEquivalentAndNoLonger`, and `TestProxyHasTheHeaderLimitOfANode`, which was an expected failure.

A second model reviewed this on real processes. The limits are exact: 16 KiB, or 17 KiB for any caller that sends `Via`.
