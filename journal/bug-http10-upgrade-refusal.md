# An HTTP/1.0 refusal of the WebSocket upgrade blocked every grant call

**Found by** a model that tested the clients.

**Symptom.** Behind an HAProxy that denies upgrades with Debian's default error page, the Go client, the proxy and the commands redialled until each deadline, and never used batches.

**Cause.** The WebSocket library rejects an HTTP/1.0 response before it calls `OnStatusError`, so the refusal counted as a network failure.

**Fix.** Every response that the library rejects selects batches. That includes a status line without a reason phrase, and a `101` without its headers.

**Test.** `TestEveryUpgradeRefusalSelectsBatches`.
