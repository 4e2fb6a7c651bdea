# A restricted token's cancel of an unused id was contradicted

**Found by** a model that reviewed the scoped closure of ids, on real processes.

**How it showed.** A token with the pool prefix `a` cancelled an unused id. An unrestricted token's request with that id and `"any_of": ["a1", "b1"]` was then granted from `a1`. The first token read it as confirmed, and the repeat of its cancel released it.
After an adjustment with such an id, the repeat of the cancel got `422` instead of its `200`.

**Cause.** The closure judged a choice by all of its options, whereas the grant is judged by the chosen pool. The results under a scoped id were replayed only while the id was unused or cancelled.

**Fix.** A choice is cancelled if any option is within a scope that has closed the id. An adjustment leaves the scope's earlier results in force.

**Cost.** Such a token can close the id of another seller's choice that lists one of its pools.

The first fix left a `403` for the repeat after a grant outside the scope. The id now stays unused for a scope that has closed it, so its calls never reach the other seller's record.

A model that tested the clients found that the same token's delayed adjustment still took effect after its cancel. It now gets `422`, as with an unrestricted token.

**Test.** `TestScopedCancelClosesIDForChoiceWithOptionInScope`, `TestScopedCancelIsReplayedAfterAdjustmentWithItsID`, `TestScopedCancelIsReplayedAfterAGrantOfAnotherScope`, `TestScopedCancelExcludesADelayedAdjustmentOfItsScope`.

A second model reviewed the last two fixes on real processes with restricted tokens, also after a restore, and found no fault.

`TestScopeAppliesToEveryCallAndTransport` had expected that `403`. It now expects the first result, and checks that the other grant is neither shown nor changed.
