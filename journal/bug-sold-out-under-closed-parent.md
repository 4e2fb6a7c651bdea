# A request for a section of a closed venue got a final `sold_out`

**Found by** a model that tested orders on real processes.

**Symptom.** Before the opening, a grant, cart or choice that exceeded one section got `409 sold_out` instead of `423`, and the refusal was replayed after the opening.

**Cause.** A shard without an account for a pool knew neither its ancestors nor their sales, and took them for open. A bound of the section was enough to refuse. A cart was likewise refused by one item before the shard knew the sale of another.

**Fix.** No bound refuses a sale while the sale or the ancestors of any of its pools are unknown. The shard asks its broker, and then the origin: see [Unknown sales](../spec/opening.md#unknown-sales). An older shard ignores the query, so the rule applies from cluster version 9.

**Failed attempts.** A query for every unknown pool of a cart raised the messages per response in `TestCartsInSmallPoolsCostUnderOneMessage` from 0.85 to 1.20; they are 0.85 again. Starting an account from the report of an open pool made waiting carts claim their other items, which drained a quiet site from 1,800 units to 156.

**Cost.** A shard's first refusal for a child pool takes one more round trip in its site, and starts an account there. If no reachable shard reports the sale, the call gets `503` instead of `sold_out`.

**Test.** `TestClosedLineageRefusesEveryKindOfSaleAtEveryShard` failed before. `TestOpenLineageIsDecidedAtEveryShard` checks that the wait ends.
