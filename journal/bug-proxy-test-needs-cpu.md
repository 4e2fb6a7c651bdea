# A test of the proxy failed by chance under the race detector

**Found by** a run of `make test-race` on a busy machine. `TestBatchesForUnreachableSiteDoNotBlockLocalOnes` got 217 successes for 1,000 local items.

**Cause.** The test keeps 16,000 calls waiting, within the proxy's timeout of 5 s. With little CPU, sending them took over a quarter of that, so the client
refused the next ones as overloaded, which is its documented response to a backlog. With still less, they expired before the limit was reached.

**Fix.** The test gives grant calls a timeout of 2 min. Its load and its assertions are unchanged. With four copies on two cores, 10 of 16 runs failed before, and none of 16 after.
