# A repeated `grant create` showed a cancelled hold as held

**Found by** a model that read the commands. Another reproduced it on real processes.

**Symptom and cause.** A repeat gets the first response, so the table said `held` with all units remaining. Unlike `--json` and the table of a release, it had no mark of a replay.

**Fix.** The command says so on standard error, and names `grant get`. A new column would have changed the output that scripts parse. There is no cost.

**Test.** `TestEveryOperationThroughCommandsAndClient` has the step, which failed before.

## Dismissed: the examples charge after a replayed grant

As shipped, each checkout has a new id, and its retries end long before its hold. A copy of the Node.js example that repeated an expired hold did charge the card, and then failed
at the confirm with `expired`. That is the path of a hold that expires during the payment, for which both examples prescribe a refund. No sale was reported.
