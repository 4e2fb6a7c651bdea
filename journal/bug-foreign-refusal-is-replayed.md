# A restricted token read the saved refusal of another seller's grant

**Found by** a model that tested access control.

**How it showed.** Its repeat of a refused release got the replayed `422` instead of `403`.

**Cause.** The shard replayed refusals before it checked the scope.

**Fix.** `admitCall` checks the scope before any replay.

**Test.** `TestScopeAppliesToEveryCallAndTransport`.
