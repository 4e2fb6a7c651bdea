# A pool's first status during an outage omitted responding shards

**Found by** a model that tested reads.

**Symptom.** With two of five shards down, the first read of each pool had only its origin's figures, or got `503`.

**Cause.** After any incomplete fetch, readers did not wait for that site, even for a pool that had never been fetched. A failed aggregator also hid its whole site until the next read.

**Fix.** A reader always waits for a pool's first fetch, for up to 2 s. If an aggregator fails within that time, the fetch asks the next candidate.

**Cost.** While a site is cut off, a first read can take about 1 s longer. Polled reads still do not wait.

**Test.** `TestFirstStatusDuringAnOutageHasTheRespondingShards`.
