# A deletion ignored `If-Match`

**Found by** a model that tested the HTTP interface.

**How it showed.** `DELETE /v1/pools/a?force=true` with `If-Match: "zz"` deleted the pool.

**Cause.** No handler read the header.

**Fix.** A write with `If-Match`, `If-None-Match` or `If-Unmodified-Since` gets `400`, from a node or a proxy.

**Cost.** A program that sends one of them must drop it.

**Test.** `TestConditionalWriteIsRejected`.
