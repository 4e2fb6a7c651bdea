# A settlement applied a raise that had never happened

A model that reviewed [a related fix](bug-settlement-ignored-unanswered-exchange.md) showed it on real processes. `121a5fa5` has it too.

**Symptom.** A site with the origin of a sold-out pool of 100 was cut off. A hold expired there and was resold, and its line had no body. An unanswered raise by 50 had reached no node.
After the settlement the limit was 150, and a further grant succeeded. An unanswered exchange instead of the hold had the same result.

**Cause.** Any deficit counted as the proof of an unanswered raise, before the other explanations were considered.

**Fix.** The command names the raise's line if the holds that can have expired, the unanswered writes that return units, and the smaller unanswered raises can cover the deficit together.
Applying those instead would be a guess too, which can expire a live hold. Of equal raises the first still applies, since the limit is the same.

**Cost.** If such a raise has really taken effect, the operator must list it as a success. A raise beside an exchange takes two edits.

**Test.** `TestSettlementNamesAnUnansweredRaiseThatTheDeficitDoesNotProve`.

**Review.** A second model lost a site with the origins of eleven pools, on real processes. Raises whose units were really sold still settled with the true limit: alone, retried, two together, on a parent,
and beside live, overdue or too few holds. That also held with `--assume-sold`, and after the command was killed six times and repeated. A parent's raise that a child's expired hold explained was named.

**Several raises.** That model found that each applied raise was compared only with smaller ones. Of unanswered raises by 5, 5 and 7, only the last had taken effect, and 7 units were sold. The settlement applied
the first two, and 3 units too many were sold, as with `121a5fa5`. The comparison now includes every other raise below the applied total, except an equal one.
A set with a smaller total has only such raises, and omits an applied one for which it has no equal, so none escapes. The exact test is a subset sum, and was not built: this one can refuse a file whose smallest total was applied.
`TestSettlementPrefersNoUnansweredRaisesToOthersBelowTheirSum` failed before.

**Review of that comparison.** A third model copied the rule into a script, and compared it with the exact subset sum: up to four raises by 1 to 7, or five by 1 to 4, in each order, with each deficit,
and with 0, 1 or 3 units that can have expired. Of 167,256 files, the earlier rule settled 2,187 with a larger limit than some possible history, and this one none.
Files that are refused although their smallest total was selected rose from 3,550 to 10,790. Each has three or more raises, such as 2, 5 and 3 for 6 sold units.
With up to four raises and no holds, at most three rounds of the requested edits settled each history, never above its true limit. A raise that no sale needs can still be omitted.
On real processes, 16 pools settled with their true limits, also with `--assume-sold`: four of them after one or two rounds of edits. Without the change, two had a limit of 20 instead of 17.
