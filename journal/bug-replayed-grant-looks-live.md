# The repeat of a cancelled hold looked like a live hold

**Found by** a model that used the API as a shop.

**Symptom.** A hold was granted, cancelled and requested again. The response was the saved `201`, with an `expires_at` in the future.

**Fix.** A replayed `201` carries `Escrowd-Grant-State`, as a replayed confirm does. Batches and streams have `grant_state`, the Go client `CurrentState`, and
`escrowd grant create` prints a warning. The shard has read the record for the replay anyway, so this costs no read, and a first response is unchanged.

Changing the status or the body was rejected: one id has one outcome, and a replay is byte-identical.

**Limit.** The state is `held` until a due expiry has been executed, where a read would wait for that. During a cut the wait would turn a replay into a `503`, and
an `expired` that is not committed could be contradicted by the next leader.

**Tests.** The engine's property test of replays compares the state with a read. The checkout tests in `internal/cli` cover single calls, batches and the command, and the promise check requires a
possible state on every replayed grant of every driver.
