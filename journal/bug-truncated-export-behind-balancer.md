# A truncated export looked whole to an HTTP/1.0 caller behind a balancer

**Found by** a model that tried a lead on running nodes. Another model's review had dismissed it, having tried only the node and the proxy.

**Symptom.** The nodes were killed during an export of 150,000 grants. Through nginx and HAProxy, in both modes, `curl --http1.0` got 36,000 to 50,000 lines and exited with 0.
Over HTTP/1.1, and at a node or the proxy, it failed.

**Cause.** HTTP/1.0 has no final chunk, so a node marks a truncated body with a reset. A balancer turns that into an ordinary close.

**Fix.** Both shipped files refuse an HTTP/1.0 export with `505` where they terminate TLS.

**Cost.** Such a caller must use HTTP/1.1, or a node's or the proxy's address. That includes another nginx in front, which needs `proxy_http_version 1.1`.

**Still open** behind TCP passthrough, where the balancer cannot see the request and the node cannot see the balancer. The missing `close_notify` of TLS shows the truncation, but curl and Go ignored it.

| Option | Verdict |
| --- | --- |
| Refuse every HTTP/1.0 export at the node | nginx speaks HTTP/1.0 to nodes by default, and does report a reset to its HTTP/1.1 callers. Those deployments would lose exports |
| Send a `Content-Length` | The node would have to store the whole export before its first byte |
| End with a line that counts the grants | Existing readers would take it for a grant |

**Tests.** `TestTruncatedHTTP10ExportNeverEndsLikeAWholeOne` and `TestKnownBugPassthroughHidesTheResetOfAnHTTP10Export` in `tests/balancertest`.
