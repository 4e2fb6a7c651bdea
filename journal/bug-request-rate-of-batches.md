# The dashboard doubled the request rate of a batched load

**Found by** a model that tested the clients on real processes.

**Symptom.** A pool that got one batch of 50 each second showed about 108, and outranked a pool with an even 100.

**Cause.** A pool's row follows each change at once and then lasts a second, and it sampled a rate with a time constant of 300 ms at its peak.

**Fix.** A row has the mean of a window of at least a second. The same run then showed 89 and 71 in its first seconds, and 50 or 51 afterwards.

**Cost.** The figure follows a change up to 2 s later. A pool takes 16 more bytes at its leader.

**Test.** `TestAttemptRateOfBatchesIsTheirMean` got 198 before. Its first version passed without the fix: at 100 ms after a batch, the estimator's cap happens to be 50.
