# One order for waiting requests and carts

## Problem

Two lines of work had each ordered waiting requests.

- [Against starvation](bug-large-request-starvation.md), a request got a position from a Lamport clock of its pool. After 450 ms, newer requests had to leave its units.
- [Against deadlock](carts.md), a cart got one rank for all its pools. Its units were withheld from transfers, but not from newer requests.

With a position for each pool, two carts can each be first in one. With ranks alone, small orders take what a large one has gathered.

## Decision

[The ranks are the only order](../spec/priority.md). The priority of a starved request became a flag on its claim, *exclusive*, which a cart's short item gets too.
The Lamport rule moved from the pool to the shard's epoch, so a slow wall clock no longer favors its site.

## Options

All figures are from the simulator. *Churn* is the p99 wait in ms of the carts of `cart-churn`, in replays of 7, 10 and 13 s with one seed.
*Excess* is the timeouts in 24 seeds of `countTimeoutsUnderExcessDemand`, at round trips of 330 to 500 ms.

| Option | Churn | Excess | Other results |
| --- | --- | --- | --- |
| Positions for each pool (`ac715e8`) | No carts | 71 in 4 seeds | |
| Ranks (`57ca07e`) | 458, 475, 475 | Not run | |
| One order, in which newer requests may take claimed units | 413, 431, 419 | 176 in 5 | A cart of 20 beside orders of 1 failed in 1 of 4 seeds |
| One order, with carts exclusive from their arrival | 447, 514, 493 | 8 in 3 | Needs no flag, but ordinary grants would wait behind every cart |
| Chosen, but a broker does not first complete its members' requests | 424, 456, 445 | 971 in 11 | |
| Chosen, but in strict order while a shard yields its units | 424, 456, 445 | 5 in 2 | See below |
| **Chosen** | 424, 456, 445 | 8 in 3 | In 100 seeds: 15 timeouts in 6, against 153 in 13 for `ac715e8` |

## Wrong guesses

**That strict order would do.** It looked free in the table, and would have removed a rule. A second workload has round trips of 900 ms, and 20 large orders a second
that are repeated until they are decided. In 24 seeds:

| Build | Repeats | The three longest waits of a seed, s |
| --- | --- | --- |
| `ac715e8` | 87 | 4.5, 7.1, 7.5 |
| Chosen | 79 | 6.5, 6.5, 6.6 |
| Strict order | 2,401 | 16, 43, 47 |

The median seed's longest wait is 3.3 s, against 2.9 s for `ac715e8`. That build let a shard's position outlast a timeout, for such links. The chosen one has no such rule:
the requests of an epoch share a rank, so a shard's first rank changes rarely.

**That a random test would show a starved cart.** `TestNoCartStarves` had no timeout in 150 seeds without exclusive claims for carts.
`TestSmallOrdersLeaveTheUnitsOfAStarvedCart` uses pools too small to be prefetched. Its worst seed went from a timeout to 0.88 s.

## Two faults that the combined tests found

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| In 2 of 150 seeds of `TestNoCartStarvesDuringCut`, a cart timed out beside five times its units | The pool's origin was cut off, and the cart's shard had never had units. The pool was thus not known to exist, and the cart made no claim | Free units in the estimate count as existence. 0 of 300 seeds fail | `TestCartIsGatheredWhileItsOriginIsCutOff` |
| A cart that a cut made impossible gathered 59,715 of the 60,000 units of its other pool | A cart without claims still demanded each item once | It demands no unusually large item | `TestLargeCartThatCannotCompleteDrainsNoOtherSite` |

Until its shard has detected the cut, such a cart looks like any other, and can still gather its other items once. They stay on sale.
