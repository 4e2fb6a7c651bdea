# A client could not connect past silent, removed or untrusted endpoints

**Found by** models that tested the proxy and the commands on running nodes.

| Symptom | Cause |
| --- | --- |
| A proxy that started while its site was silent gave `503` to every call, although another site was listed | `Connect` tried the endpoints in sequence, with a timeout that doubled each time. It reached the fourth after 7 s, and the proxy gave up after 5 s |
| A removed node that was listed first failed every `Connect` | Its layout lacks the node itself, and that error came after the retry loop |
| One node's expired certificate failed every `Connect`, and the calls for its shard | An untrusted certificate ended a call, which was meant for a wrong CA file |
| A token with a line break was retried until the deadline | `net/http` rejects the header with an error that looked like a network failure |

**Fix.** One attempt of `Connect` is now a round over all endpoints. The first gets 250 ms alone, the others then run concurrently, and the earliest
listed usable response wins. Taking the *fastest* response would have been simpler, but the winner fixes the site of `MakeID`, so a slow handshake would
give a retried key a second id. An untrusted certificate now fails over like a foreign response, and either ends a call only after a run of
*consecutive* ones: counted from the call's start, one bad node would have ended every call that had waited out an outage. The token is checked at `Connect`.

**Cost.** If the first endpoint fails or is slow, every other gets one request. A wrong CA file takes a few more handshakes to report.

**Tests.** `TestConnectPassesAnyNumberOfUnresponsiveEndpoints`, `TestConnectPassesARemovedNode`, `TestCallsPassANodeWithAnUntrustedCertificate` and `TestCredentials` in `client`.
