# Design review of the core

A model-labelled review of the allocator, ledger, broker, lease, engine, node and rawio packages and of
the asynchronous WAL write, by reading. Each bug below was reproduced in the simulator before its fix.
The tests are in `internal/testing/sim/handoff_test.go`.

## Bugs

| Bug | Cause | Fix |
| --- | --- | --- |
| False `sold_out` after a raise of the limit | Each waiting raise was checked against 2^53 − 1 alone. 1,100 concurrent raises of nearly that size overflowed the published units, and the floor wrapped around to a large positive number. | A raise that does not fit beside the waiting ones queues behind one of them. That also removes the second check at the time of the mint. |
| One locked id stopped every expiry of its shard | Expiries paused at 4,096 parked calls of any kind. Retries of an id whose handoff crosses a cut count as parked, and were dropped only when another retry arrived. By reading, 32,768 of them would also have made the shard answer `overloaded` until the cut healed. | Only parked expiries pause expiries. Retries time out on the pool's timer, and one call has at most 1,024 behind it. |
| Matching stalled the event loop | Every match rescanned all lowerings and waiters. 4,000 releases and 4,000 buyers in one turn took 495, 437 and 316 ms. | One pass matches up to 64 lowerings: 39, 24 and 39 ms, timed alternately on a loaded machine. That was still quadratic, with 1/64 of the passes: see [below](#matching-in-one-pass). |

## Suspicions that were wrong

- A handoff takes effect once across a cut or a crash of either end, before or after the target has
  applied it, for a release and for an expiry. So does a mass release at shards with more grants than count.
- By reading: the asynchronous write cannot miss its completion, because it submits after the poller
  is armed and the kernel queues the event before it signals. A pool's volatile state is dropped only
  when it has no parked call and no timer.

## Not changed

These come from reading, and have no test.

- A release that its shard's count cannot cover goes to one remembered lender, then to the origin. If
  the lender rejects it while the origin is cut off, it waits for the heal, although another shard of
  the site might cover it. 4,096 such expiries pause the shard's other expiries.
- Handoffs can raise a home shard's count without bound. Overflow needs about 1,024 handoffs of 2^53 units.
- Answers to handoffs, offers and bids search a pool's lowerings or waiters linearly.
- A waiting lowering's stages, the foreign release and the mint share one struct. A list of its own for
  mints would repeat the slack test, the publication, the timeouts and the redirection. A mint instead
  starts past the search for a buyer, and only matching excludes it.

## Matching in one pass

The first fix was measured only with equal quantities, which is the best case. `BenchmarkMatch` in
`internal/escrow/allocator` has four more:

- A release that no single buyer fits scanned every waiter, 64 times per pass.
- With one unit free, matching was never reached. The loop applied one release by slack, granted to one
  buyer, and started again, each step scanning its whole list. 16,000 of each took 36 s in one run.

One pass now covers all releases, and runs in every round. A segment tree over the buyers, sorted by
quantity, returns the oldest one in a range of quantities; a property test compares it with the linear
scan. Queues per quantity were not built, since they are quadratic again when quantities are distinct.

Milliseconds for the turn that answers N releases and N buyers; three alternating runs on a loaded machine:

| Release units; buyer units | N = 4,000 before | After | N = 16,000 before | After |
| --- | --- | --- | --- | --- |
| 1; 1 | 25, 27, 26 | 23, 14, 15 | 362, 260, 292 | 84, 75, 88 |
| 1; 2 | 82, 86, 74 | 20, 14, 15 | 1,677, 1,533, 1,482 | 81, 72, 77 |
| 1 to 4; 1 to 6 | 68, 85, 75 | 27, 17, 15 | 1,663, 1,405, 1,559 | 99, 81, 98 |
| All distinct | 30, 33, 28 | 17, 15, 17 | 351, 291, 214 | 96, 68, 89 |
| 1; 2, with one unit free | 1,726, 2,011, 1,969 | 20, 13, 27 | Not repeated | 81, 49, 75 |

The cost is the index, which is built in each round that has both a buyer and a matchable release: 0.21 to
0.34 ms for 4,000 buyers. At N = 32 the first four rows took 38 to 56 µs before and 41 to 86 µs after.
By reading, a failed attempt still costs as many steps as the buyers that it tried.
