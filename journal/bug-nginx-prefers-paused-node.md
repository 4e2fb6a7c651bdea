# nginx sent every new caller to a paused node

**Found by** a model that reviewed the balancers' files.

**Symptom.** With one node paused, 12 of 12 commands failed through passthrough, and 8 of 12 through termination after a burst.

**Cause.** `least_conn` chose the paused node, which had the fewest connections. Its kernel accepts them, and callers leave before nginx's timeouts, so nginx never marked it as failed.

**Fix.** Round robin. That alone still failed through passthrough with 24 concurrent commands: a command made only two attempts in its 3 s, and each could reach the paused node.
While it has no response, a command now starts another `Connect` every 300 ms, up to 8.

A model that reviewed this found that the copies' downloads all timed out on a link of 512 kbit/s. The first copy to get a response byte now continues alone (`TestConnectStartsNoCopyWhileTheLayoutArrives`).

**Rejected.** The same copies inside `Connect`: thousands of programs that start at once would multiply their handshakes, and a program can give `Connect` more time.

**Test.** `TestNewCallersGetPastAPausedNode`. Both cases failed with neither change, and passthrough with either one alone.

**Cost.** A slow node gets its full share of requests. A command opens more connections on a slow path.
