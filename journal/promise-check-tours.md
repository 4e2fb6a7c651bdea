# Parents, choices, amendments and schedules in the promise check

## Problem

The promise check knew none of these calls, so only the simulator, whose oracle was written with them, had seen them under faults.
Its model of a grant is a quantity per pool that only falls, and whose pools the request names. An amendment, a choice and an ancestor each break that.

## Options

| Option | Result |
| --- | --- |
| Extend the per-pool projection of carts | Not built. Projecting onto one pool hides whether an amendment was atomic, and each of about ten checks assumes that `remaining` never rises |
| Linearizability of each id against a model written from `docs/orders.md` | Chosen. An order has about 20 steps, of which two or three are concurrent, so a memoized search is cheap. Each state on a valid sequence has an interval, and those give the bounds that the existing checks of oversell and audits take |

A library such as Porcupine returns one verdict or one sequence, and the bounds need all of them.

## Does it fail?

`TestEachPlantedTourDefectIsReported` has 27 doctored records. Mutants of the server ran `kills-and-pauses` once each:

| Mutant | Reported |
| --- | --- |
| A choice ignores `min_quantity` | 4 false `sold_out` |
| Every request has the presale's channel | 12 grants outside a window |
| An amendment ignores ancestors | 3 oversold pools, 34 audits or exports, 56 feed differences, 1 grant outside a window |

## Findings

- One run of `site-lost-after-cut` failed on a plain hold. A replay showed `expired` during the cut, that commit was lost, and the settlement gave the hold its TTL again
  because its confirm had no response. The guarantees list this loss, and reads in that interval were already exempt, so the check was wrong. It now exempts exactly that value of the header.
- The exemptions of that interval were also too wide. A `404` for an acknowledged grant passed, and so did a false `sold_out`, because every request that got no response during the outage
  counted as a possible lost commit. Now only successful reads are exempt, and only attempts from before the machines stopped count. Twelve disaster runs showed neither fault.
- One of those, `cluster-restored`, failed because a pool was created and deleted after the backup. The settlement skips its orders on purpose, so a site's feed had neither their events nor a `purged`.
  The feed still rebuilds the right state. The manual now says so, and the check exempts such orders.
- About 150 manual calls through a proxy, with four restricted tokens, bad input, forced deletions and the largest sizes, gave no wrong count. Two differed from the manual, which was corrected:
  - A token with a pool prefix sees its pools' events of a grant that also has other pools, although reads and exports hide that grant. An event does not store the other pools, and without those events the token's feed would not give its pools' audits.
  - An amendment that moves a unit from a child to its closed parent succeeds, since no total rises.
- The `detail` of `409 released` says "before it was confirmed" also to the amendment of a confirmed grant. It stays, because a saved refusal of a confirm must be replayed byte for byte after an upgrade.

## Not checked

The tour's pools are never adjusted or deleted, its tokens are unrestricted, and the lateness of its expiries and the age of its statuses are not checked. Nor is a choice's order of preference, which depends on a 250 ms wait.

## Cost

With tour orders at half the basic rate, the short set made about 30% more calls, so they now have a third of it. The mutants above ran at half.
Four clusters at once on six cores, beside a compilation at a load average of 150, missed the 10 s limit on progress in three of eight scenarios, with waits on every kind of pool. Two at once passed all 20.
