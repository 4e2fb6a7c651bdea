# A settlement released another seller's order

A model that reviewed the rewritten settlement found it on real processes.

## Symptom

A restricted token cancelled an unused id, and its release of that id reported 0 units. Another seller was then granted the id. A settlement from the complete file released that order, or expired its hold, even if the shard had inherited it.

## Cause

The import took an empty release as proof that an unlisted call had returned the units. Since a closure applies only to its scope, a cancelled id and a grant can now share an id.
Unanswered cancels and releases from before the grant were applied in the same way.

## Fix

If the file or the shard shows a scoped closure, an empty release returns no units. Unanswered calls that precede the grant's line are skipped.

A line does not name its token, so that left another scope's cancel without a `response`, and its unanswered one after the grant. The command now sends the scopes of the restricted tokens without an id prefix.
If a grant is outside one of them, an unanswered cancel or release applies only where a response proves it. One without a `response` is refused as ambiguous before the grant's line, or anywhere after a scoped closure.
It is also refused after the line of a lost grant, whose response can have overtaken its own. That was first left open, since it refuses files without such responses, but it cancelled an order.
An inherited grant needs no response, because its log would have the earlier closure.

Cost: with such tokens, an unanswered cancel frees its units only at its repeat. If they were resold, the settlement is refused until its line is a success.

## Still open

This case has a twin with the same file and the same records, in which an unrestricted token has sent the cancel.

- A settlement closes for every scope an unused id that a listed call had closed for one. The twin needs that, or a delayed grant could follow its acknowledged cancel.

## Test

`TestSettlementKeepsAGrantWhoseIDAnotherScopeHadClosed`, and those of `settlement_scope_test.go`.

A second model reviewed the fix on real processes with restricted tokens. It found in the simulator that a `409 released` no longer proved an unanswered release in such a cluster, so the confirm's repeat succeeded.
Only the grant itself gives that refusal, so it is proof again: `TestRefusalProvesAnUnansweredReleaseThatAnotherScopeMayHaveSent`. A `cancelled` can come from another scope's closure, and proves nothing there.

A third model ran the case of the overtaken cancel on real processes with two channels' tokens. A cancel or release without a `response` was refused after a lost grant, and applied to an inherited one. With the responses, each order ended in its true state.
