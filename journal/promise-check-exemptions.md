# A review of the promise check's exemptions

A model that had written none of the checks reviewed each exemption by one question: can it hide a fault? The earlier checker had missed
several wrong answers of the release `121a5fa5`.

## Removed or narrowed

| Exemption | What it hid | Now | Unit test |
| --- | --- | --- | --- |
| `isSaved` omitted the `409` of a conditional cancel | Its repeat got `200` | Removed with that fix, except before a finalization | `TestRefusedConditionalCancelMustBeReplayed` |
| A `423` was undecided, also in `listSteps` | [A copy took effect later](bug-copy-applies-after-423.md) | Such an attempt has no effect, and does not widen the interval of a later `sold_out`. The load reads the id before its repeat. The scenario `delayed-copies` causes such copies | `TestAttemptThatGotPoolClosedHasNoEffect` |
| No tour pool was deleted | [Repeats executed again](bug-results-lost-after-exchange.md), and [a closed id was granted](bug-closed-id-granted-by-choice.md) | Every load does both, except in an upgrade | `TestEachPlantedDefectBesideADeletedTourPoolIsReported` |
| Reads and refusals from `KNOWN UNTIL` to the settlement were ignored | Any stale read or false refusal, also by the new shards | The record up to the destruction is checked by itself with no exemption, since nothing was lost by then. Calls that begin later have none either | `TestLossExemptsOnlyWhatASettlementCannotRestore` |
| So were an `expired` beside a replay, and deletions' keys | The same | The same | The same, for `expired` |
| A consumer that read the feed then was not compared | A cursor that skips events after a recovery | It must have every event of the others, in order. It may have more only from before the destruction | The same |
| A deleted pool's lost orders needed no event | A missing `purged` | Removed | `TestLostOrderOfADeletedPoolNeedsAPurgedEvent` |
| Sale calls were ignored after the loss of every site | A reopened pool | The settlement's file lists them. Only [one open bug](bug-repeated-sale-call-before-settlement.md), which this found, is exempt, and only for a close | `TestLostSaleCallExecutesAgainOnlyBeforeTheSettlement` |
| Each `423` of that site was ignored | Any false `423` | Removed with [that fix](bug-recovered-site-lacked-open.md) | `TestRecoveredSiteMustKnowARecentOpen` |
| `overloaded` was always allowed | A leaked slot, or a wrong reason | It needs 128 concurrent attempts within the last second. A node sheds none below 192 | `TestTwoSecondLimitAppliesUnlessTheMachineStalled` |
| "The node is stopping" was always allowed | A stream that refuses for ever | It needs a shutdown in progress | The same |
| A tour's holds had no time limit | A late expiry of a choice or an amended hold | They have that of other holds | `TestLateExpiryOfATourOrderIsReported` |
| The simulator's history check skipped each `sold_out` in a pool with a lost write | A later grant of that id. The refusal's truth was always checked, on counters that include the lost commits | Only refusals after that write are skipped, and their ids must stay refused | `TestRefusalBesideALostWriteMustStayARefusal` |
| `site-reboot-with-dead-remote-node` accepted any problem in the status | A site that resumes without its witness, since a starting shard has a problem too | For 3 s the site must grant nothing. Its status must then name the witness, and the other site must sell | The scenario |

## Kept

| Exemption | Reason |
| --- | --- |
| A refusal that a proxy or client masks as `503` | Its own earlier attempt may still be decided, which the record cannot see. One that masks every repeat breaks the 2 s limit on retry loops |
| Outages postpone an expiry | That is the documented behaviour. The limit moves by the outage, and then applies |
| A stall of 150 ms restarts the 2 s | It can cost an election. The 10 s still apply, and `machine_stalls` shows how often it happened. On a busy machine the check is therefore weaker |
| Lost writes without a response count as allocated | The bound is their quantity, and ends at the settlement |
| `listSteps` omits export lines and repeated polls | The idle export is compared with the valid states, and omitted polls equal one that is kept. An export during the load is not made |
| A tour pool's status has no age limit | The pool that dates statuses uses the same code, and `checkAudits` covers the sums of parents |
| A choice's order of preference | From outside, its 250 ms wait cannot be told from the network's delay. The simulator checks it |
| Clock skew, full disks, unsynced writes | They need privileges or mounts. The simulator has all three |
| The simulator's history check skips a lost site's other refusals, and ids with an unanswered write | Not narrowed: retired nodes can respond after a recovery there, so no instant divides the history |
| `escrowd bench` lets holds expire late under `--external-faults` | "No false `sold_out`" is a separate check, which holds however late they expire. The two published rows say so. They came from 200 virtual machines, and were not rerun |
| The expected failure of HAProxy's largest batches can pass a trial by chance | It has five trials, and a chance pass fails CI instead of hiding a bug |

## Runs

Each had four cores of a busy machine, mostly with two clusters at once.

| Binary | Scenarios | Result |
| --- | --- | --- |
| `121a5fa5` | `restarts`, `two-machines-lost`, `site-lost`, `site-lost-after-cut` | All fail. In each, 4 to 6 closed ids are granted by a choice, 8 to 12 releases and amendments of an exchanged order get another response, and conditional cancels are not replayed. One also has a `scheduled` event before `created`, which was not diagnosed |
| `121a5fa5` | `delayed-copies` | Fails: 17 of 100 ids are granted after their only attempt got `423` |
| `0fbc7d2c` | All 47, with upgrades from `ac715e8` | 46 pass. `site-backlog` did not decide its backlog within 10 s, as it had not with the earlier checker. With the four cores to itself, it passed |
| `0fbc7d2c` and nearby commits | The rolling upgrades and the settlement of `make test-upgrade` | They pass one at a time. Four at once, beside a compilation, timed out while creating their pools |

Apart from the repeated sale call, no real run has shown a fault that only the new rules for disasters, overload, shutdowns or late expiries detect. Their evidence is the unit tests.
The short set has the same scenarios as before.

## One run that failed

`site-lost-after-cut` failed once on `d40e33c2`. The off-site copy had a grant but not its cancel, so a deletion between the recovery and the settlement got `409 pool_in_use`.
The checker was right, and [the product was fixed](bug-deletion-refused-for-lost-cancel.md).

A later run of that scenario reported an oversell of one unit, just after the cut. A hold's full release got no response from the site that was then destroyed, and another site granted a unit 33 ms before the hold's expiry.
The settlement expired the overdue hold, as [it must](settlement.md#overdue-holds), so the repeat of the release reported 0 units. From that the checker inferred that the hold had kept them.
The guarantees let the repeat of an unanswered, lost write be decided anew, and the record up to the destruction had no oversell. So until its repeat succeeds, such a release may now have returned its units:
`TestOnlyALostReleaseExplainsTheResaleOfAHold`. The record passes with that rule. That the lost site had executed the release is an inference, since its disks were gone.

**Review.** A second model ran the scenario with the earlier rule on 12 seeds, and got no such report. It then staged the history on real processes, where it could see the response that it dropped:
the release returned the unit, the unit was resold, the repeat reported 0 after the settlement, and the audit had 1 of 1. Only the earlier rule reported an oversell. Without the release, the resale was refused.
Until the repeat succeeds, the new rule gives the bound that the earlier one gives to the record up to that instant, and afterwards the same bound, so it hides no oversell that a client could see.

One of those runs found a false alarm: before the destruction, a read showed the `sold_out` of a tour grant whose own response came later. The model of an order now allows either outcome for a grant without a response.
`TestReadCanShowTheSoldOutOfAnUnansweredTourGrant` has that history.

**Review.** A third model agreed that the earlier rule was wrong, but found the new one weaker than the promise: nothing checked such a `sold_out` unless the grant later got the same response.
A read of it passed while units were free. The refusal must now be true between the grant's first attempt and the first response that needs it: `TestSoldOutOfAnUnansweredTourGrantMustBeTrue`.
