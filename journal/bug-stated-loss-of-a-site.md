# The documents understated what a destroyed site loses

**Found by** a model that listed the promises. Three pages limited the loss to the last second or to a cut, while two others described a copy that lags after the heal, or without a bound.

**Cause.** The summaries omitted the catch-up, the loss of a holder, and clusters of one site.

**Fix.** They now say that the site loses what its copy lacks, and when that is more than a second. No code can bound the lag without stopping sales during a cut, and a write that
must survive has remote durability. The status [reports](bug-removal-discards-off-site-copy.md) a shard without a complete copy at once.

**Test.** None for the text. `TestRemoteWriteDuringCut` checks the reported lag.
