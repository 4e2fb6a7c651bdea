# A replicated row instead of witnesses

**Not built.** It detects one loss that witnesses miss, but misses others, and stalls more often in a cluster of one site.

## Problem

A witness is one unreplicated disk. Its drains, wipes and restores each needed a mechanism, which makes rule 14 of [the specification](../spec/recovery.md) the longest.
The proposal: a leader reports to its registrar shard in each other site, which commits the report as a row, so that Raft handles those cases. A single site polls all of its nodes.
It was to be built if it detects all that witnesses do, stalls no more often, and deletes code.

## Model

[`spec/registrar.pml`](../spec/registrar.pml) runs both designs on the same three nodes in one execution, and searches for states in which they differ. It is coarse: the registrar's
Raft and a poll are one step each, and there are no watermarks, marks, drains or membership changes. That suffices for a counterexample, but would not for a proof.

| Variant `reach_…` | An execution | Witnesses | Row |
| --- | --- | --- | --- |
| `deadlock_if_row_needs_leader` | The whole cluster loses power. Each registrar needs the other's row to elect a leader | Resume | Never resumes, so voters must respond from their logs. The other variants assume that |
| `loss_only_with_row` | The registrar has no leader, as after a reboot beside a stopped voter. The shard sells and reports, and its site is restored | The running nodes have synced the report, so the shard halts | Nothing was committed. The voters confirm the old row, and **the shard sells again** |
| `loss_only_with_witnesses` | Nodes of the registrar are restored, and catch up from the third. That stops, and the site is restored | Sells again: the README's known loss | Halts |
| `loss_of_committed_row` | The same, but the third stops before they have caught up | Sells again | Sells again |
| `one_site_loss_only_with_row` | The three voters are restored, and the spares are intact | Halts | No spare holds a row, so **the shard sells again** |
| `one_site_stall_only_with_row` | A power loss, after which one spare stays down | Resume | **Waits** for the spare |

The last two follow directly from the proposal's rule for one site.

## Why the gaps do not close cheaply

- A row needs a quorum with a leader to be written, but must be readable without one. Voters that also sync reports outside their logs close that gap, and are witnesses again.
- A single site needs its spares to store reports. So the records, their watermarks and the checked replacement all stay, and only the succession between remote witnesses (about 100 lines) goes.
- A poll would have to find the registrar's current voters, and read a row from unapplied entries, since the commit index lags on disk. That is new code.

So the rules do not get fewer. The row's one gain needs no row: a witness whose node has just recovered could fetch the records of the other witnesses in its site.
That narrows the known loss without ending it, and is one more rule. It was not modelled.
