# The feed showed grants and adjustments outside a token's scope

**Found by** a model that tested access control.

**How it showed.** A token with a pool prefix saw the id and `reference` of carts, children's grants and amended grants whose reads got `403`. One with an id prefix saw every adjustment.

**Cause.** The filter knew only the event's own pool, and checked only a grant's id.

**Fix.** An event also has the length of the prefix that its pool has in common with all pools of its grant. The record of one item's return stores that after its body. A first attempt stored a pool's name there, and exceeded the bound on the bytes per item. An adjustment's id is checked too.

**Cost.** One or two bytes in the record of a returned item. The pages of a leader that runs the previous release are still filtered by the event's pool. An event is judged by the pools that its grant had at the time.

**Test.** `TestScopeAppliesToEveryCallAndTransport`.

## Returns that the previous release wrote

Their records lack that length, so they were filtered by the event's pool. The feed now takes it from a version of the cart: the one before the event, or else the oldest in the index. It searches the log only if that lacks the pool.

**Cost.** An index lookup for each such event, and at most 256 of them in a page.

**Test.** `TestCartReturnOfAnEarlierReleaseIsFilteredByAllPoolsOfItsCart` failed before. With the length omitted from every record, the simulator's tests of carts, amendments and the feed found the cart for all 28,826 events.

## Events from before an amendment

These stay visible, and no fix is possible. The grant was within the scope when the event committed, so a consumer that follows the feed has it before the amendment exists. Hiding it from a slower one would only make two readers of one feed disagree.

## Review

A model ran 250 random orders with parents, returns and amendments on real nodes of `121a5fa5`, and upgraded them. Of 3,536 events, a token with a pool prefix saw 207 of foreign carts before, and none after. No event of a cart within its scope was hidden.
It lost sight of 10 returns from before an amendment added a foreign pool, which the oldest version in the index explains. It may not read those carts any more.
