# Limits that pools share

## Problem

Behind a cut, 4,096 expiries of one pool waited for its origin, and no other pool's holds expired on that
shard. Every other shared count had the same fault. Each of these failed in a test:

| Limit | How one owner exhausted it |
| --- | --- |
| 32,768 parked calls per shard | Releases of one pool, or retries on 33 ids. The check preceded every call, also those that never wait |
| Calls in a router | One unresponsive site, or the waiting releases of one pool |
| The admission limit | 200 confirms/s that each waited 3 s. No response was fast, so the node saw a standing queue and set its limit to 256, with 525 in progress |
| 4,096 saved results | Requests for one absent pool erased the others, so a late copy of a call that was told `404` could take effect |

## Dividing slots

These were compared by reasoning.

| Option | Verdict |
| --- | --- |
| A fixed limit per pool | A small one throttles an on-sale, and a few pools exhaust a large one |
| An owner may hold as much as is free | Blocked releases never leave, so successive pools take 1/2, 1/4, ... and 13 exhaust 4,096 slots. One cut can block that many |
| Drop the oldest call | Needs no owner, but discards work in a real overload, and a handoff cannot be dropped |
| Twice what is free, plus a reserve of four slots per owner (chosen) | One owner gets half, so the leader's limits were doubled to leave it what it had |

The leader checks when a call must wait, not when it arrives. Handoffs from other shards have their own table:
in a shared one, two shards full of releases for each other would never accept one.

## Telling a wait from a queue

A release does not name its pool, so a router cannot attribute it. A flag in the response would correct the
latency samples, but a blocked release gets no response. The router's resend comes after 500 ms, later than the
100 ms at which a wait counts as a queue. So the leader reports each call that has waited 50 ms, with its pool.

The cost: one pool can have 12,288 such calls per node, where it could have 32,768. That leaves a quarter of the
HTTP connections to others. Several blocked pools together can still hold all connections, if their clients
send single requests at over 5,000/s per node.

## Cost

User CPU per grant in the engine alone: one replica, 3 million grants in groups of 1,000, on a loaded machine.
Runs alternated with the baseline. The ring of saved results overflows with 5,000 pools. The last two rows
include unrelated changes of the same release.

| Build | Runs | 1 pool, µs | 5,000 pools, µs |
| --- | --- | --- | --- |
| Before | 11 | 1.76–2.09 | 1.77–2.34 |
| Slots, back-pressure and split packets | 4 | 1.80–2.20 | 1.94–2.39 |
| Evicted results become records, and every call looks one up | 7 | 1.90–2.29 | 2.48–3.10 |
| One cached lookup per 2,048 call ids (chosen) | 4 | 1.88–2.07 | 2.12–2.40 |

**Wrong guess:** that the lookup would cost 0.2 µs. It cost about 0.6.
