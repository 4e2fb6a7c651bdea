# The adjustment of a token with a channel was not replayed

**Found by** a model that tested access control.

**How it showed.** The adjustment took effect, and its repeat got `403`. A raise whose id's home was the pool's origin got `403` at once, after its claim was saved.

**Cause.** The shard compared the token's channel with that of the adjustment's record, which has none.

**Fix.** Only the pool of an adjustment's record is compared.

**Test.** `TestScopeAppliesToEveryCallAndTransport`.
