# A review of the settlement from states and of its tests

The [settlement from states](settlement-from-states.md) and the [reserved ids](id-reservation.md) replaced or deleted about 130 tests. A model that had written neither the code nor those tests
used the features from the manual, and then compared each changed check with that of `443e1dfa`. All verdicts are model-labelled.

## Use as a shop

A script kept one row per order on real processes, with two sites of three nodes. It sent about 800 random calls: holds, carts, choices, pools of three levels, amendments, releases, adjustments, creations and deletions.
It lost a cut-off site or every site twice, and then compared each read, version, export, audit and feed with its rows, before and after it repeated every call.
Eleven runs, of which four ended at a refused settlement below, combined killed commands, lost responses, omitted remotely durable orders, unmodified export lines, files with a BOM, CRLF and stale lines, and orders, backups and unsettled recoveries of `443e1dfa`.

No listed order was lost, and no pool was oversold. The versions agreed between HTTP, batches, streams and the proxy. 960 requests on reserved ids were refused, also after a failover and a restart.

| Finding | Change |
| --- | --- |
| After a finished settlement, a repeat with a forgotten order exited with 0, and the order did not exist | The check of ids that are not frozen also runs if no shard is frozen. Its remedy, a forced recovery, restores the order |
| A release of an expired cart's item returns the expiry's version without the state. The row was then `held` at that version, and the settlement was refused. So it was after a rollback that had lost a partial release | An expiry that can follow the line also stays at the line's version. The manual says that such a release changes no row |
| The manual asked only for releases and amendments to be sent one at a time. A release after an unanswered confirm leaves a row `held` at a higher version | It asks that of all writes |
| Each changed order of a recovery that `443e1dfa` had begun was refused, for lack of a version | The changelog says to add `replace`, with which both runs passed |
| The manual promised `422` for a reserved id also in a request that names only deleted pools, and the line's version for a restored grant's event | Corrected |

Two limits remain, because a line has no history. The repeat of a lost operation has the order's present version, and that of a lost hold has another `expires_at` if its line lacks the first.

## Checks

| Change | Verdict | Action |
| --- | --- | --- |
| The simulator's body hash ignored the version after any recovery | Needless: the repeats of lost writes are exempt anyway | Restored |
| The simulator took every listed write for lost, also an inherited one | Too wide: a settlement could have replaced a saved result | A write is exempt only if a replica of its home lacks the result |
| One such repeat exempted its whole order from the sum of its writes | Too wide: that hid the restored orders | Only the repeat is omitted |
| Replays of stored directories ignored `Report` | Needless | Restored |
| `checkShortPool` is skipped under `SkipsStateChecks` | Sound: the totals that it reads are not kept then | |
| Reads of restored closed ids, and cancels that saw a lost deletion, are exempt | Sound: each has a lost cause, and neither has units | |
| A read of an order whose unanswered release a settlement has undone is exempt | Sound: `TestLossSeeds` seed 86 had lost such a release of 14 units, and reported an oversell of 14 before the loss. A partial release can cause the same false report | |
| After the loss of every site, the promise check accepted any event of a pool before the settlement's end | Too wide | It accepts only an open, close or schedule of the settlement, after the destruction |
| The promise check lets a lost write's repeat show the present state, and its events merge | Sound: that starts at `KNOWN UNTIL`, and the reads and sums are still checked | |
| Its upgrade rules lost the mixed-release cases | Stricter: an earlier release's behaviour is now accepted only before the upgrade | |
| Its compaction scenario waits for 10 minutes, and frees the second pool without load | Weaker. The first pool is still freed under load and crashes, but no scenario of the default run meets a compaction any more. The simulator's do | |
| Tests of the order and the ambiguity of calls, of reused ids and of the deletion clock were deleted | Sound: their subject is gone | |
| Tests of repeated opens and closes at frozen shards, and of a repeat after the settlement's own deletion, were deleted with them | Their rules remain | Four are ported |
| Real-process upgrades from formats 1, 2, 3 and 5 were deleted | Sound: `TestStoredDirectoriesOpen` opens real files of each, and `TestLoadedDirectoriesReplayEveryResponse` replays loaded clusters through interrupted conversions | Run once more on real processes with kills: each format replayed 307 of 307 calls, and sold its remaining units |

The adapted reproductions of earlier losses were compared too. Those that reused an id assert `422 id_conflict` and intact orders. One took a `201` for proof of a restored order, which a new decision gives too, and now reads the order first.
Two are weaker, as the new file requires. A line must have the channel that a token has added. And a shop that continues after an unanswered amendment must list that amendment's id.
