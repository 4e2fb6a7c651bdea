# A write took effect after its retry got `404`

**Found by** a model that read the documents' exceptions to "one id, one outcome", and then showed it on running nodes.

**Symptom.** A grant timed out at a paused node, and its retry at another node got `404 pool_not_found`. The pool was created, the node
resumed, and the id held five units that nobody knew of. Likewise a release that got `404 grant_not_found` freed a later grant, and a
refused raise took effect.

**Cause.** The shard saved such a refusal under the router's call id. That covered the copies of one call, but a caller's second
attempt is another call. The same held for the `400` of an excessive raise, and for an `id_conflict` with a raise that was later rejected.

**Fix.** A delayed attempt and a new request are identical, so they must get one response. The home shard saves every refusal of a write
under its id *and parameters* (`allocator/refusal.go`), and replays it. A raise's refusal is saved at the origin with the rejection of the
claim, or a concurrent attempt could claim again and mint before the caller had the refusal. The unclaim copies it to the home.
`release_exceeds_grant` could never turn into a success, but its repeat became `id_conflict` once the release id had been reused, so it is saved too.

**Options.**

| Option | Verdict |
| --- | --- |
| Spend the whole id at any `404` (the first prototype) | Sound, but a caller who corrects a misspelt pool name would lose the id for no reason |
| Save `grant_not_found` for the request alone | The id could then be granted, and its hold never confirmed. So that code also closes the id: a grant gets `409 cancelled` |
| Let that `404` write the outcome `cancelled` at once | A read of an id that nobody has granted would change from `404` to `200`. The outcome is written when a grant arrives |
| Drop a request whose connection has closed | Not sound: a gateway or a load balancer may already hold a copy |

A mistake on the way: the code that guards the late copies of one call (`id_conflict` after an unclaim) would have been saved for the request as a whole,
and would have replaced the raise's real refusal.

A model that reviewed the fix found a second one: a cancel that met a raise's temporary claim kept its `422` for good, so a later grant of the id could never be cancelled. That
refusal now closes the id too (`TestIDIsNotGrantedAfterItsCancelConflictedWithARaise`). It also found that the changed checkers excused four wrong histories, which are now among their tests.

**Cost.** A refused request cannot be repeated into a success with the same id. Each write has one more lookup in the record index. A refusal
writes [two records](bug-record-log-growth.md) where it wrote one row, which became a record later. `Query` has a new field, which changes the peer protocol.

**Tests.** `TestDelayedAttemptGetsTheRefusalOfItsRetry` in the simulator, and `TestRepeatedFinalResponseIsAnIdenticalReplay`, which now covers
every code. The history checker and the promise check used to excuse an effect after a refusal, and now report it.
