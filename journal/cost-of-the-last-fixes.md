# What the last release's fixes cost

Commit `a412ebd` against `35de010`, three alternating runs on an otherwise idle 32-core machine. [The manual](../docs/performance.md#against-35de010) has the table.

- **CPU per response rose by 15% on `onsale-15`, and by 19% on `resale-churn`.** The ranges do not overlap. WAL writes off the event loop are the likely
  cause: by themselves they cost 27% at 2,000 grants/s. The other fixes were not measured one by one.
- **The p99 did not change measurably.** The machine drifted by more than the builds differed: the released build's ordinary p99 went from 7.2 to 4.1 ms.
- **The longest wait of the on-sale rose.** In two of three runs, one or a few grants took 217 and 283 ms, and a release into a sold-out pool 249 and 315 ms.
  The released build never exceeded 21 and 54 ms. The cause was not traced.
- The cost in availability is the [stalls](../docs/guarantees.md#when-a-shard-waits) that replace oversells. Each `bug-*.md` entry has its own.
