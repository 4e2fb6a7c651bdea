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
