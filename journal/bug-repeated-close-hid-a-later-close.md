# The repeat of a lost close hid a later close

**Found by** a model that reviewed the [rules for an added shard](bug-repeated-sale-call-before-settlement.md), with random calls on real processes.

**Symptom.** A close and a later open were lost with every site. The pool was closed with a new id, and the first close was repeated. The sites were lost again before the settlement,
and a backup or an added site kept both closes. After a settlement from the complete file, the pool sold. The build before those rules did the same.

**Cause.** The settlement compared the lost open only with the known call in force. That was the repeat, whose first line precedes the open, so the open got the highest stamp.
A model of the histories showed the same for an unanswered close, whose repeat between the two recoveries had taken effect.

**Fix.** If a close is in force, any close from after `KNOWN UNTIL` keeps it so, unless that one had succeeded before the lost call's first line.

**Cost.** A close that overlaps the lost call now leaves the pool closed, where the line was ambiguous. The `closed` event can name the repeat.

**Test.** `TestRepeatOfALostCloseHidesNoLaterCloseAfterAFurtherLoss`. `TestRandomSaleHistoriesWithAFurtherLossEndInTheirTrueStateOrSellLess` had 38 wrong states in 30,000 histories, and has none.
On real processes the pool stays closed, with a backup and with an added site.

## Review

Another model sent the same random calls to 120 pools on real processes, with this rule and before the rules for an added shard, and discarded a quarter of the responses.
The states were equal after the loss of one site, after a first total loss, and after a later one with a `KNOWN UNTIL`. The first random test has the same outcomes as before it shared its code.

**A regression.** After an earlier, settled recovery and with an unknown `KNOWN UNTIL`, two pools stayed closed despite an acknowledged open. Every stamp counts as later then,
and a close without a success had never "succeeded before" the open, however old its line was.

**Fix.** A close without a success counts only if one of its attempts follows the lost call's first line. Both pools now sell: `TestEarlierUnansweredCloseUndoesNoLostOpen`.

**Still open.** If that close is repeated after the lost open, the pool stays closed: `TestKnownBugReplayOfAnInheritedCloseUndoesALostOpen`. With an unknown `KNOWN UNTIL`, the model of the histories
ends so in 50 of 11,034 that were right before, and in 83 that were refused. The lines are those of a close that first took effect between two recoveries.
On real processes, 3 of 480 pools did, which the earlier rules had opened. A shard could report whether a settlement separates its recoveries, which was not tried.

A third model compared that fix with the previous build on real processes, in four total losses of 120 pools each. The two with an earlier recovery and an unknown `KNOWN UNTIL` had 12 pools that became right.
One other pool is now open, and had been closed only by chance: its last close was lost and had no response. No settlement applies such a call. The other states were equal, and one pool showed the open bug.
