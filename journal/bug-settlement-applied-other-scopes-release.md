# A settlement released another seller's order

A model that reviewed the rewritten settlement found it on real processes.

## Symptom

A restricted token cancelled an unused id, and its release of that id reported 0 units. Another seller was then granted the id. A settlement from the complete file released that order, or expired its hold, even if the shard had inherited it.

## Cause

The import took an empty release as proof that an unlisted call had returned the units. Since a closure applies only to its scope, a cancelled id and a grant can now share an id.
Unanswered cancels and releases from before the grant were applied in the same way.

## Fix

If the file or the shard shows a scoped closure, an empty release returns no units. Unanswered calls that precede the grant's line are skipped.

**Still open:** a line does not name its token. So another scope's cancel without a `response`, or its unanswered cancel with no sign of a closure before the grant, is applied to the grant.
A settlement also closes for every scope an unused id that a listed call had closed for one. Both need ids that two sellers share, which `--id-prefix` prevents.

## Test

`TestSettlementKeepsAGrantWhoseIDAnotherScopeHadClosed`.
