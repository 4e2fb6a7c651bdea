# A timeout confirmed stale watermarks

**Found by** a model that checked the documented losses on real processes.

**How it showed.** A site sold on new machines. Two nodes then started on their old ones, which had never rebooted, while the witnesses were cut off or paused.
They served after 1 s, and 9,020 of 9,000 units were sold.

**Cause.** Two matching watermarks needed no witness. They only waited a second for one.

**Fix.** Watermarks need a voter that is past its own poll, since that has heard of every later run, or else a read quorum of witnesses.

**Cost: a new stall.** If all running voters of a shard restart together while its witnesses are unreachable, it waits for the heal or a vouch. No node can tell that
from the reverted move. One restart beside a running voter is unchanged. The oracle's `cut-site,restart-site` is now a permitted stall, and `move-site,cut-site,REVERT-MOVE`
no longer a permitted loss. `TestElectionFollowsTheWaitForAStoppedWitnessAtOnce` stopped the only witness; it now stops one of three.

A watermark that counts alone while it is recent would avoid the stall, but "no oversell" would then depend on clocks. `replicas = 1` is exempt, because one restart during a
cut must not stop a shard. A site without witnesses [stays open](bug-undetectable-losses.md).

The first version accepted only a voter that was caught up. A model that reviewed it paused that voter for 2 s: it then learned of a commit that it lacked, and the two waited for
each other (`TestLaggingVoterThatKeptRunningConfirmsAWatermark`).

**Tests.** `TestMoveRevertedDuringACutSellsNothing` fails under `timeout_confirms_watermarks`, and `restore.pml` under the variant of that name.
