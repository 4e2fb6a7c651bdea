# A restricted token closed another seller's unused id

**Found by** a model that tested access control.

**How it showed.** A token with a pool prefix or a channel, and no id prefix, cancelled, confirmed, extended or released an unused id. Another seller's grant of that id then got `409 cancelled`.

**Cause.** The closure of an id had no scope.

**Fix.** The id's refusal marker lists the scopes that have closed it, and only a grant request within one of them is cancelled. The call itself runs under a scoped id, so its results are replayed to that scope alone. A settlement does not apply a cancel with the outcome `cancelled` to a grant.

Two simpler fixes were rejected. A `403` would leave such a token without a way to cancel an order whose request has timed out. A mandatory id prefix would not help the tokens that exist.

**Cost.** It needs cluster version 9. Other tokens read such an id as unused. Sellers without an id prefix still share one space of ids, so one can take an id with a grant request of its own.
That cannot change: a token of the same seller with another scope sends the same bytes as a retry, which must not be granted twice.

**Test.** `TestScopeAppliesToEveryCallAndTransport`, `TestSettlementKeepsGrantWhoseIDAnotherScopeHasCancelled`.
