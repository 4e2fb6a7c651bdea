# Model checking: what the models found

## Problem

The conservation proof is short. The sold-out leases and the restart rule are not, and their failures
need a pause, a failover and a delayed message in one particular order. `spec/README.md` lists the
models, their bounds and their state counts.

The holes below were found by reasoning while writing the models, when each sentence had to become a
guard. Each was then confirmed as a broken variant with a counterexample. The searches found no further
hole in the repaired rules, but did refute one proposed repair (see "Wrong guesses").

## Sold-out leases with count reports and inherited holders

`leases.pml` replaces `grantor.pml` and `brokers.pml`. The new rules are the same at every level, so one
process type now plays grantor, broker and member, and the bounds choose the chain and the failovers.

### Missing conditions

A model-labelled review of the first text found these before any search ran. Each gives a false `sold_out`. The
searches found no further one.

| The text allowed | Counterexample | Variant |
| --- | --- | --- |
| Clearing `IsLeased` during the takeover wait | Instant leases are never outstanding, so term 2 clears the flag at once. Term 3 then lowers the count while term 1 is still confirmed | `flag_cleared_in_takeover_wait` |
| "The log has committed" a flag or holder whose removal is proposed | The removal reaches the successor, and the confirmed predecessor grants without a new entry | `cleared_flag_counts_as_committed`, `removed_holder_counts_as_committed` |
| Confirmation by an entry from before a suspend | Followers' responses wait in the socket, and confirm the leader on its stopped clock | `grant_after_suspend_accepted`, which has the same timing |
| An `Ack` from a leader that has votes but no commit | Its predecessor appends a refusal afterwards, wins a third term and commits it | `deposed_leader_refuses` has the effect; the model has no Raft election |
| The origin's floor for an uncommitted creation | The creation is lost, and the successor creates the pool with a higher limit | `origin_floor_before_creation`, with a lost limit of 0 |
| Any arrival time for a call | A time before the real arrival lets an earlier instant lease refuse the call | `instant_lease_for_later_call` |

### Rules that were stricter than needed

- **A takeover wait for every `Ack`.** The correct variants wait only in a pool whose `IsLeased` was set at the election.
  The code still waits before every `Ack` of a floor, and must: a broker that has no row for the pool cannot
  save the flag, and grants instant bounds without it.
- **"The flag is cleared only when no grant is outstanding."** The variant that breaks this passed (1,190,282 states), and
  was not kept. The holder list protects grants with a duration, and the flag protects only against later grants by
  a confirmed predecessor. The rule is needed if a leader reads the holder list only when the flag is set.
- **"Floors of distinct sites."** A fallback broker's floor is 0, so adding it to its broker's is harmless. This is
  reasoned, not searched. What fails is adding a floor to a bound that already contains it (`floor_added_twice`).

"A new leader asks for no `Ack` during its takeover wait" looks redundant, because a holder ignores the lower term. It
is needed only because a holder may forget: it acknowledges to term 2, forgets, and gets a new lease from term 1.

### Wrong guesses

- The first `bound.pml` overflowed its counts. They are not bounded by the limit: if one shard grants a unit and the origin applies
  each release, the two counts diverge forever. The model now caps a count at 2.
- `inherited_grant_ends_after_lease` cannot show with `C` = 1 tick, because a predecessor is then confirmed only in the tick of the
  election. With `L` = 1, every inherited lease has expired before an `Ack` may be requested, so `L` is 2.
- `reach_abandoned_invalidation` was unreachable as first written. It asked for a state in which an acknowledged grant is
  still outstanding, and the model counts each `Ack` at once.

### Size

| Change | Before | After |
| --- | --- | --- |
| Model commit delays in two of nine configurations, and forgetting in four | 2 broker terms, 2 floors, 1 bound: out of memory at 14 million states | 90,271 |
| Choose a step's parameters in local variables, not by expanding an inline per value | 7 to 11 s per compilation | 3 to 4 s |
| `bound`: one number of unallocated units, not free units per shard | 3.2 million; with count reports, stopped at 8.1 million | 0.52 million; 2.7 million |

Timers count down, so time needs no bound. On four cores of a shared machine, one run of the five old models took 22 s (63 CPU-seconds),
and one run of the four new ones 24 s (93).

These larger searches of `leases` ran once, to completion, with no violation:

| Terms of grantor, broker or holder, and member | Floors | Bounds | With | States |
| --- | --- | --- | --- | --- |
| 1, 1 | 4 | | Commit delays, forgetting | 1,936,970 |
| 2, 1 | 3 | | Commit delays, forgetting | 6,772,819 |
| 2, 2 | 2 | | Commit delays, forgetting | 2,355,693 |
| 3, 1 | 2 | | Commit delays, `C` = 2 | 14,545,315 |
| 2, 2, 1 | 2 | 2 | | 9,553,670 |
| 1, 2, 2 | 2 | 2 | | 7,437,962 |
| 1, 2, 1 | 2 | 2 | Forgetting | 19,103,509 |
| 1, 2, 1 | 2 | 1 | Commit delays | 48,184,863 |

## Sold-out leases with per-shard floors

This section is about the earlier protocol, whose models are in commit 8ae7aad.

The structure held. The first text of `spec/sold-out.md` allowed these unsafe readings.

| Reading | Counterexample | Variant |
| --- | --- | --- |
| The clock is read, then the queue is drained | After a pause between the two, an expired floor from before a release is added to a fresh floor from after the resale. The refusal is false at every instant of the call. The same order makes `receivedAt` too early. | `clock_read_before_promise`, `clock_read_before_subscribe` |
| A sum holds a lease from every broker | A broker and its stand-in both count one shard | `site_counted_twice` |
| The origin promises 0 for an unknown pool | Creation lowers its count below the floor | `origin_promises_before_creation` |
| Versions are per pool, and idle state is dropped | A delayed `Ack` settles a new barrier | `versions_restart_in_term` |
| A holder forgets an expired lease | A delayed older promise with a later expiry is accepted | `version_forgotten_at_expiry` |
| A broker acknowledges its newest promise | One settled barrier confirms a second, unsettled one | `broker_acks_latest_version` |
| A barrier that lowers nothing is acknowledged at once | The lower floor came earlier, without a barrier, and never reached the broker's holders | `barrier_skipped_for_equal_floor` |
| A holder's new term replaces its old one | The deposed broker's leases are still in use | `new_holder_term_replaces_old` |
| Slack is the count minus the last floor | A pending publication looks like slack | `slack_measured_from_last_floor` |

One rule was stricter than needed: "once published it is not matched". The correct variant may match or
withdraw a published release, and passes. It fails only if that also adds slack.

## The restart rule

The first rule had voters answer a poll with their *synced* term and position. That is safe only if no
message leaves before its sender's fsync. Pipelined writes break it in three ways. X is the replica
that loses its disk, L the leader and Y the third.

1. **`leader_answers_fsynced_position`.** L sends entry `i` before its own fsync. X acknowledges it, is
   wiped, polls, and hears `i - 1` from both. L syncs, and commits with X's old acknowledgement. X and Y
   elect Y, and `i` is lost. *Fix:* a leader answers with its position in memory.
2. **`commit_before_leader_fsync`.** That fix is not enough. X acknowledges `i`, is wiped, and hears
   `i - 1` from Y. Y acknowledges, and L commits on the two followers' word. L crashes before its fsync and
   also answers `i - 1`. X and L elect one of themselves. *Fix:* a leader commits only what it has synced.
3. **`vote_request_before_fsync`.** X votes for a candidate whose term is not yet synced, is wiped, hears
   the old term, and votes again. The term has two leaders. *Fix:* vote requests wait for the fsync.

Beyond the bounds in `make model`, a search with three terms and one entry finished with no violation in
4,870,832 states. Three more, with three terms and the usual other bounds, each stopped at an 8 GB limit
after 39.7 million states with no violation. Those three are incomplete and prove nothing.

## Wrong guesses

A second round of polls looked like another fix for hole 2, and one that would let two followers commit
past a leader with a slow disk. Spin refuted it, whether the target came from the second round or from
both. With both, it passes (3,483,355 states) only if the replica never polls again to replace its
target, and without that rule a target that no disk holds could stall the shard. This variant was not
kept.

Three broken variants passed at first. In each case the bounds were too small, which is the reason for
requiring every one to fail.

- `release_applied_twice` made a third unit, but with three ids and one released, nobody could buy it.
  It now runs with a limit of 1.
- `derived_lease_outlives_input` cannot show with `L` = 1, since all live leases end on the same tick.
- `barrier_skipped_for_equal_floor` needs three promises, not two.

## Fitting 50 s on two cores

| Change | Before | After |
| --- | --- | --- |
| Skip a deposed leader's invisible steps, and zero its state | two terms: over 20 million states, out of memory | 0.95 million |
| Check two holders apart from grants | 10.3 million | 0.56 + 0.47 million |
| Use the symmetry of the two intact replicas | three recovery searches: 7.4 million | 5.0 million |
| Select the variant at run time | 74 compilations of 0.5 to 1 s | 16 |

Sent messages are a set that never shrinks, not a channel, so loss, duplication and reordering add no
states of their own. Two runs pinned to two cores of a shared machine took 23 s and 30 s.
