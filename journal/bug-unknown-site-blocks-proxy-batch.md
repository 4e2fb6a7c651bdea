# An id of an unknown site blocked a proxy's batch

**Found by** a model that tested the clients.

**How it showed.** While the first site was paused, a streamed batch had no result or heartbeat for 5 s.

**Cause.** The loop that starts the items waited for a read of the layout.

**Fix.** Such an item waits in its own goroutine, within a limit for unknown homes.

**Test.** `TestItemWithUnknownSiteDoesNotBlockItsBatch`.
