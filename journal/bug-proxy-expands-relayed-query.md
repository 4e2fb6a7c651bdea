# The proxy expanded a relayed query beyond the header limit

**Found by** a model that tested reads.

**Symptom.** A list of 900 names with slashes, in a URL of 13 KB, got `200` from a node, and `431` from the proxy whenever that relayed it.

**Cause.** The proxy encoded the parsed query again, which triples each `/`, `:`, `@`, `,` and non-ASCII byte.

**Fix.** Each parameter keeps the caller's encoding if that is shorter. The proxy's own headers still replace the caller's, so a request within their length of the limit can differ.

**Test.** `TestRelayedQueryIsEquivalentAndNoLonger`.
