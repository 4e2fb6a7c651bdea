# A node without its event loop named itself wrongly, hung or panicked

**Found by** models that tested restarts and disk faults, and by a model's reading.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A stopping `b-0` responded as `a-0`, so a client made ids of the wrong site, and could grant a retried key twice | `GetStatus` ignored that the loop had ended, and returned a zero status | `GET /v1/cluster` and `/v1/cluster/status` are `503`. Metrics use the previous status, with every replica stalled | `TestNodeWithoutItsLoopRespondsTruthfully` |
| `/readyz`, `/metrics` and `/v1/ids` hung during a reopen or on a hung disk | They waited for the loop without a timeout | They wait 1 s, and at most 1,024 are queued | The same |
| `cluster status` during a reopen panicked | It read the engine off the loop, and continued its survey on the next engine, which had begun none | Every access is on the loop, and an engine begins a survey when it needs one | `TestSurveyContinuesOnAReopenedEngine` |
| A node that reopened while it stopped could stop as a leader | Only the previous engine knew of the stop | Each engine is told | `TestReopenContinuesAHandOver` |

Beginning a survey in `engine.New` was rejected, because its random id would change every seed of the simulator.

**Cost.** A node whose loop takes over 1 s for one turn is unready for that check.

**Not changed:** handlers do not recover from panics. A handler may run a turn of the event loop itself, so a recovered panic could leave a half-changed engine, and a loop that nobody
owns. A crash costs one failover.
