# The proxy corrupted an export that a balancer had compressed

**Found by:** a model that reviewed the heartbeats of exports.

**How it showed:** With nginx and `gzip on` between the proxy and a node, `curl --compressed` failed with a decoding error after 924 of 12,000 grants. A short export arrived with its heartbeats. The released proxy relayed both correctly.

**Cause:** The proxy forwarded the caller's `Accept-Encoding`, and then removed every byte with the heartbeat's value from the compressed body.

**Fix:** The proxy requests an export with `Accept-Encoding: identity`.

**Cost:** A balancer no longer compresses an export on its way to a proxy.

**Test:** `TestExportSurvivesCompressingBalancer`.
