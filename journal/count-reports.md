# Count reports, and leases that survive a change of leader

## Problem

Every shard leased a floor to its broker, brokers leased the site sums to each other, and then the total to their shards. Three costs
grew from that:

- Each sold-out pool renewed a lease with every shard four times a second, and each renewal needed a log entry there. With hashed
  ids, `sold-out-200` took 18.5 messages and 17.7 packets per response in the simulator.
- Lease state was named by Raft term, and a new leader could only wait for its predecessor's leases to end. Any kill, yield or
  rolling restart blocked a sold-out pool's releases for 1.4 s or more. Four rules and three timers tried to keep those waits apart
  ([restarts-of-sold-out-pools.md](restarts-of-sold-out-pools.md)).
- A release had its own barrier, which could be postponed, withdrawn twice and forced. `lease` mixed all that with the safety rules.

## Design

[spec/sold-out.md](../spec/sold-out.md) has the rules.

| Change | What it replaces |
| --- | --- |
| A member moves its count to its broker, as a cumulative total on their link | The whole shard level of leases |
| The grantor tracks the highest floor that each holder may still rely on. Slack is the count above that | Barriers, publications and withdrawals. An invalidation is now just a lower floor, so a burst of releases shares one, and abandoning it needs no rule |
| The broker saves its holders' names. Any later leader of a holder can acknowledge | The wait for old terms, the sole holder, and the postponed return of leadership |
| A leader that committed within 0.1 s grants leases without a new entry; its successor waits 0.1 s | A log entry per renewal, and the queue that deferred renewals to share one |

There are 21 kinds of message instead of 31.

## Options

- **Floors that never expire** need no renewals, but a cut would then block every release of a sold-out pool until the heal.
- **Passing the holder list at a planned transfer** needs no writes, but does nothing for a crash. The saved list costs one entry per new holder.
- **Refusing from the working count** instead of a committed one is linearizable, if each step is placed at its decision. The
  simulator's check compares refusals with the *committed* state, and a slow commit at a lease's expiry would have failed it. The
  check was kept, at the cost of one commit after the last grant.
- **A new entry for every lease**, without the 0.1 s confirmation, is simpler. With hashed ids on `resale-churn` it takes the median
  refusal from 4 to 6 ms, because each then waits for two commits in turn.
- **Renewing an exhausted pool's leases for 2 s after their last use**, instead of 0.25 s: late refusal p99 35 against 37 ms on
  `sold-out-200`, for 3% more messages. Removed.

## Result

`TestLeaderChangesCostNoLeaseTime` restarts each node of a site while a pool of 100 stays sold out, with 80 ms between sites. The
longest waits in ms, as the range of six seeds, in simulated time:

| Fault | Grant request | Release |
| --- | --- | --- |
| None | 170–206 | 482–611 |
| Graceful restarts | 121–210 | 479–590 |
| Kills | 294–496 | 484–740 |

## Costs

- A member that has reported its count hands its releases to the broker: three commits instead of one. While the broker has no quorum,
  they go to the origin, and one that was already handed over waits. So members report late: when they are recalled, or know the pool
  to be exhausted.
- While a broker has no quorum, its pools' refusals are `503`. Before, that was so for any shard that had granted a unit.

## Wrong guesses

- The first draft of the rules lacked six conditions, each a false `sold_out`. A model-labelled review found them on paper, and the Spin
  models confirm each ([model-checking.md](model-checking.md)).
- **A pool's state was dropped when it had no timer.** One that waited for a commit had none. It was dropped, advanced once more as an
  orphan, and then deleted its successor, whose outstanding leases were forgotten. 600 seeds missed that false `sold_out`; the same review found it.
  State is now dropped only if `lease` says that it is idle.
- **Restoring the other holders' floors while one is slow could repeat for ever**, once two holders took turns at being slow. A holder now
  stays marked until no release waits.
- **A source that had never been used read as site 0**, so brokers of that site asked for no floors unless they had a request of their own.
  Scenario tests found it within a minute.
