# A release of one unit released every unit

**Found by** a model that tested the HTTP API. The other paths were found by reading fasthttp.

**Symptom.** A release with a `quantity`, `Transfer-Encoding: identity` and no `Content-Length` released all 10 units of its grant.

**Cause.** fasthttp accepts that header, removes it, and reports a length of 0. A release without a body means "everything". An HTTP/1.0 body without
a length was dropped in the same way, and a body over 8 KiB whose connection ended early was taken as complete.

**Fix.** An API request with an empty body is `400` if its raw header names any transfer coding but `chunked`, or if it is HTTP/1.0, takes a body and has no
`Content-Length`. A body that is shorter than declared gets `408`, like every request that ends early: a client takes `400` as proof that nothing changed.

An HTTP/1.1 request with neither header has no body by RFC 9112, and `curl -X POST` sends exactly that, so it stays valid. Refusing it if it has a `Content-Type` was rejected, because
scripts add that header to every call.

**Cost.** `curl -X POST` without data, on a release or `/v1/ids` through a proxy that speaks HTTP/1.0, now needs `-d '{}'`.

**Tests.** `TestBodyOfUnknownLengthIsRejected`, `TestTruncatedRequestIsNeverInvalid`. The latter cuts a request at every byte, and showed that fasthttp does not wrap a chunk's EOF.
