# Requests that got `423` moved a closed pool's units

**Found by** a model that tested orders on real processes.

**Symptom.** 100 early requests in one site took a pool's units from the site that its `site_weights` named. After a cut, that site had nothing to sell at the opening.

**Cause.** A shard without an account demanded units before it knew the sale, and its broker fetched them. The rejected requests also counted towards prefetches.

**Fix.** Such a demand is marked. If the pool is closed or has a parent, the receiver replies with the sale alone, and the sender forgets the demand that it had measured. A cart demands no item while the sale of another is unknown. Other demands on a closed pool are served, since decreases, deletions and presales need them.

**Cost.** One more round trip in the site for a shard's first call on a child pool, on a presale, or on a cart with an unknown pool.

**Test.** `TestClosedLineageRefusesEveryKindOfSaleAtEveryShard` compares every shard's free units, and failed before.
