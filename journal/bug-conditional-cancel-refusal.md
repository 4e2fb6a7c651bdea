# The refusal of a conditional cancel was not replayed

**Found by** a model that checked a record of requests against the promises.

**Symptom.** A cancel with `if_state` got `409 confirmed`. After a refund, its repeat got `200`.

**Cause.** The response followed from the grant's current state, and nothing saved it.

**Fix.** It is saved like any other refusal of a write. That starts with cluster version 9, since an older leader would replay the record after the pool's deletion too.

**Failed attempt.** The first fix also replayed it after the pool's deletion, where the promise check rightly rejected a response that describes the grant (`TestRefusedConditionalCancelEndsWithItsPool`).

**Cost.** Two short records for each such refusal, which a deletion does not free.

**Test.** `TestNoCopyOfACallContradictsItsFinalResponse` failed before.

**Checkers.** The promise check and the history checker modelled the old behaviour, and would have rejected the replay after a refund. Both now require the replay, the promise check from an upgrade's finalization on (`TestRefusedConditionalCancelMustBeReplayed`).
