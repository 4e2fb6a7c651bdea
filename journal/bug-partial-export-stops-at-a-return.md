# A partial export lost a healthy shard's grants

**Found by** a model that reviewed the [fix for half-applied returns](bug-export-shows-partial-return.md), which had caused it.

**Symptom.** One shard was stopped, and a cart's cancel at another waited for it. With `--partial`, the healthy shard listed none of its ten grants. The previous release listed all.

**Cause.** A page waits for an unfinished return, which can last as long as the outage. Its timeout ended the shard's export, with every older grant.

**Fix.** After a failed page, a partial export still names the shard as incomplete, but continues there without the partly returned carts.

**Rejected.** Skipping them from the start, which would also omit returns that end within milliseconds.

**Cost.** One appended field in a query. A partial export waits twice for a shard that stops during it. Through a node of the previous release, it still ends at such a cart.

**Test.** `TestPartialExportContinuesAfterAnUnfinishedReturn`, `TestPartialExportSkipsOnlyThePartlyReturnedCart`.
