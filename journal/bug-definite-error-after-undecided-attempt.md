# The Go client reported "nothing changed" for a write that took effect

**Found by** a model that tested the client and the proxy on running nodes.

**Symptom.** With one node paused, `DeletePool` returned `ErrPoolInUse`, and the pool was deleted when the node resumed. `AdjustPool` returned
`ErrPoolNotFound`, and the limit rose later. `Grant` did so after a `503`. A retry that a forwarder truncated returned `ErrInvalidRequest` after the
first attempt had succeeded. By reading, so did a retry that met an untrusted certificate, and a repeated vouch. `DeletePool` returned
`ErrPoolNotFound` after its own success. The proxy and the commands passed all of these on.

**Cause.** Three places each masked some codes after some kinds of attempt, and the pool calls had none.

**Fix.** `retry`, which every call uses, tracks whether an earlier copy may have reached a node. If so, only a success or a refusal that holds for every copy
(`sold_out`, `pool_exists` and the like) is returned, and any other error becomes `ErrUnavailable`. The list names the safe codes, so a new code is masked by
default. Copies are counted by connection, because `net/http` repeats a request with `Idempotency-Key` by itself, and because a refused
connection must not mask anything. A node marks the `404` for a pool that was deleted as a replay, so the retry of `DeletePool` knows that it is done.

Nodes now [save these refusals](bug-write-after-not-found.md), so [some need no masking](bug-masked-final-refusal.md).

**Cost.** A wrong call that meets a failover needs one more repeat to get its definite error.

**Tests.** `TestRefusalOfARepeatedVouchIsUnknown`, `TestRefusalAfterAnUndecidedAttemptIsUnknownUnlessPermanent`, `TestDeletePoolSucceedsIfItsRetryFindsThePoolDeleted` and
`TestSendRequestRelaysARefusalOnlyWithoutAnUndecidedAttempt`.
