# What the last release's fixes cost

Commit `a412ebd` against `35de010`, three alternating runs on an otherwise idle 32-core machine.

- **CPU per response rose by 15% on `onsale-15`, and by 19% on `resale-churn`.** The ranges do not overlap. WAL writes off the event loop are the likely
  cause: by themselves they cost 27% at 2,000 grants/s. The other fixes were not measured one by one.
- **The p99 did not change measurably.** The machine drifted by more than the builds differed: the released build's ordinary p99 went from 7.2 to 4.1 ms.
- **The longest wait of the on-sale rose.** In two of three runs, one or a few grants took 217 and 283 ms, and a release into a sold-out pool 249 and 315 ms.
  The released build never exceeded 21 and 54 ms. The cause was not traced.
- The cost in availability is the [stalls](../docs/guarantees.md#when-a-shard-waits) that replace oversells. Each `bug-*.md` entry has its own.

## Again at `f802607`

By the same method, and the source of [the manual's table](../docs/performance.md#against-35de010). CPU per response is 26% above `35de010` on `onsale-15`, and 21% on `resale-churn`.
The median p99s are within 6%. One on-sale had a slow second, with a hot p99 of 44 ms, whose cause was not traced. Its longest grants were 22 to 94 ms, against 22 to 71 ms.
