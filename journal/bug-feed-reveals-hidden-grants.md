# The feed showed grants and adjustments outside a token's scope

**Found by** a model that tested access control.

**How it showed.** A token with a pool prefix saw the id and `reference` of carts, children's grants and amended grants whose reads got `403`. One with an id prefix saw every adjustment.

**Cause.** The filter knew only the event's own pool, and checked only a grant's id.

**Fix.** An event also has the length of the prefix that its pool has in common with all pools of its grant. The record of one item's return stores that after its body. A first attempt stored a pool's name there, and exceeded the bound on the bytes per item. An adjustment's id is checked too.

**Cost.** One or two bytes in the record of a returned item. Such records of the previous release, and the pages of a leader that runs it, are still filtered by the event's pool. An event is judged by the pools that its grant had at the time.

**Test.** `TestScopeAppliesToEveryCallAndTransport`.
