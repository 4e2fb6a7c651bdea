# A final refusal became `503` after a failover

**Found by** a model that checked recorded calls against the promises.

**Symptom.** A grant reused an id with other parameters while one node died. The Go client and the proxy gave `503` instead of `422 id_conflict`.

**Cause.** The client [masks](bug-definite-error-after-undecided-attempt.md) a refusal that an earlier attempt could contradict. Its list of safe codes
did not use the fact that shards [save every refusal](bug-write-after-not-found.md) of a write with an id.

**Fix.** A code is returned if it proves that no attempt took effect or can. The saved refusal stops later attempts, so the question is the earlier ones.

| Code | Returned | Why |
| --- | --- | --- |
| `sold_out`, `cancelled`, `expired`, `released`, `release_exceeds_grant`, `pool_exists` | As before | A repeat of a successful attempt replays the success |
| `id_conflict` | Now | A successful grant, adjustment, release or cancel leaves a permanent record with its own parameters. Only the claim of a rejected raise is removed |
| `grant_not_found` | Now | A successful confirm or release needs the grant's record, which is permanent |
| `invalid_request` | Now, if replayed | Only an excessive raise is saved. Its first refusal has the code of a request that an intermediary corrupted |
| `pool_not_found` | No | An attempt may have succeeded before the pool's deletion |
| `pool_deleted` | No longer | An attempt may have created the pool before its deletion. The client used to say that nothing changed |
| `pool_in_use` | No | A deletion has no id, so a late copy can still succeed |
| `vouch_refused` | No | A successful vouch refuses its repeat |
| Errors of the token or of HTTP | No | They reach no shard |

The masked codes break no promise: the outcome is unknown, and the documents say so.

**Cost.** The client relies on nodes that save refusals, so nodes are upgraded first.

**Tests.** `TestRefusalAfterAnUndecidedAttemptIsUnknownUnlessPermanent` and `TestSavedRefusalOfARaiseIsFinalAfterAnUndecidedAttempt` fail without the fix.
Both scenarios that showed the bug passed one run each with it.

**Limit.** A model that repeated the promise check saw one creation of a deleted pool get `503` in a failover, where a decided response is promised.
The refusal could be false, so it stays masked. That is now a documented convention, and a row of the first test.

## Once deleted pools forget their ids

**Found by** a model that read this fix beside compaction, which frees the ids of a deleted pool. Records are no longer permanent, so two rows above became false.

| Code | Returned | Why |
| --- | --- | --- |
| `grant_not_found` | No longer | A confirm that succeeded before the pool's deletion gets it on its retry |
| `id_conflict` | No longer | Another request can take the freed id |
| `pool_closed` | No | It is not saved, so a delayed copy is granted once the pool opens |
| `confirmed` | Yes | A repeat of a successful extension replays it, and a confirmed grant is never held again. A sweeper needs this code after a failover |

The first symptom is therefore back, as a convention. Avoiding it needs a record of every id for ever, which is what compaction removes.

The proxy reported a masked refusal as `home_unreachable`, with "the proxy got no response from a node". Both were false. It is now `timeout`, which already means that an attempt got no
response and may have been decided, and its `detail` quotes the refusal. A new reason would be more precise, but clients that are generated from the OpenAPI enumeration would reject it.

**Tests.** The new rows of `TestRefusalAfterAnUndecidedAttemptIsUnknownUnlessPermanent`, and `TestRefusalAfterAnUndecidedAttemptIsReportedAsATimeout`, fail without these changes.
`TestSavedRefusalChangesOnlyAnUnusedID` checks the documented table of saved refusals, which had claimed that a `404` frees or closes any id.

**Review (model-labelled).** `TestRefusalAfterAnUndecidedAttemptIsReportedAsATimeout` fails with the reason `home_unreachable`. The corrected table and comments were only read.
