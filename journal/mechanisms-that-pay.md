# Which mechanisms pay

A model-labelled review of the design proposed six simplifications. This entry has the result of each.

## Resales across sites

A release into a sold-out pool can move to the site that has the buyers. That brought [overdrafts and detached handoffs](../spec/handoff.md), about 400 lines and
two known issues. The proposal was to hand off only inside a site, at the cost of "slower refusals", which had never been measured.

The variant clears `Targets` in `GetReleaseRouter`. These are p50 and p99 in ms, from one run of `BenchmarkWorkloads` each, in the simulator:

| Workload | Calls | With resales across sites | Without |
| --- | --- | --- | --- |
| `remote-releases` | Attempts that have seats, at the remote site | 4, 7 | **243, 743** |
| | Refusals | 4, 20 | **202, 738** |
| | Releases | 175, 208 | 165, 477 |
| `resale-churn` | Attempts that have seats | 4, 56 | 4, 59 |
| | Refusals | 4, 45 | 4, 50 |
| `onsale-15`, `checkout-holds` | All | | Identical |

**Kept.** The cost is not only to refusals. All 3,414 releases invalidated the pool's leases instead of 11, so the remote site's buyers waited for a round trip
at the median. One bulk cancellation in a site without demand would thus set the p99 of a whole sale.

## The others

| Proposal | Result |
| --- | --- |
| One order for priorities and cart ranks | [Built](one-priority-order.md) |
| An id and one saved result for every write | Built for [deletions](bug-delayed-deletion.md), which removed the fences and kernel timestamps |
| Delete the pacer, and let a small batch wait for the commit | Kept. The [measured](flush-pacing.md) p99 is equal only with the deferred third copy, which was [omitted](merge-of-the-features.md#omitted). The pacer has 120 lines. |
| Delete the second synced write of a flush | That weakens a guarantee. [Its latency](commit-path.md) was addressed instead. |
| One query for the polls of units, spare counts and decreases | Not built, and not measured. They have 245 lines, and differ in their recipients and in what ends them, so only the message would be shared. |
