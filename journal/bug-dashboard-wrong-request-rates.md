# The dashboard ranked pools by partial and old request rates

**Found by** a model that tested the dashboard in a browser.

**Symptom.** 500 requests a second to a sold-out pool of 100 showed as about 170. After two nodes of a site died, its last rates stayed at the top.

**Cause.** A shard reported only the pools in its ledger, and one that has never held a unit of a pool has no account of it. Sums kept every last figure of a failing shard or site, including its rate.

**Fix.** Such a shard sends a row with only the rate. It does so only for a pool that it knows to be nearly exhausted, so that requests for unknown names add no rows. Sums omit the rate of a failing source.

**Cost.** One row per second from each such shard while the requests last. Earlier builds accept the row. On real processes, the sold-out pool now shows about 560 for 500 requests a second in bursts of 50, as a selling pool does.

**Tests.** `TestShardWithoutAccountReportsAttemptsOnSoldOutPool`, `TestSumOmitsAttemptRateOfFailingSource`.
