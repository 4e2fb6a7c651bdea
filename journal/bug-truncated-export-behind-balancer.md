# A truncated export looked whole to an HTTP/1.0 caller behind a balancer

**Found by** a model that tried a lead on running nodes. Another model's review had dismissed it, having tried only the node and the proxy.

**Symptom.** The nodes were killed during an export of 150,000 grants. Through nginx and HAProxy, in both modes, `curl --http1.0` got 36,000 to 50,000 lines and exited with 0.
Over HTTP/1.1, and at a node or the proxy, it failed.

**Cause.** HTTP/1.0 has no final chunk, so a node marks a truncated body with a reset. A balancer turns that into an ordinary close.

**First fix.** Both shipped files refuse an HTTP/1.0 export with `505` where they terminate TLS. That left TCP passthrough, where the balancer cannot see the request
and the node cannot see the balancer. The missing `close_notify` of TLS shows the truncation, but curl and Go ignored it.

**Fix.** The node and the proxy respond `505` too, so the reset is gone. The balancers' rules stay, because they pass an HTTP/1.0 caller's request on as HTTP/1.1.
Other streamed responses need no refusal: a truncated batch lacks an index, and truncated JSON does not parse.

| Option | Verdict |
| --- | --- |
| **Refuse every HTTP/1.0 export at the node** | First rejected for its cost, and then chosen: only it leaves no wrong response |
| Send a `Content-Length` | The node would have to store the whole export before its first byte |
| End with a line that counts the grants | Existing readers would take it for a grant |

**Cost.** nginx speaks HTTP/1.0 to nodes by default, so it needs `proxy_http_version 1.1` for exports, which the `detail` says. The Go client took any `5xx`
for a failed node, and would have retried until its timeout. It now returns a `505` at once.

**Tests.** `TestHTTP10ExportIsRefused` in `httpapi` and `proxy`, `TestHTTP10ExportIsRefusedInEveryMode` in `tests/balancertest`, and `TestExportThroughAnHTTP10ProxyFailsWithoutARetry`.

**Review (model-labelled).** Both `TestHTTP10ExportIsRefused` fail without the check. A real node and a real proxy responded `505`.
