# The documents contradicted each other

**Found by** a model that listed the documents' promises.

**Cause.** Each fact was stated in several places, and nothing compared them.

| Contradiction | Resolution | Test |
| --- | --- | --- |
| Every answer is final and saved, but a `404` was not, except beyond 4,096 per shard | [A write's refusal is saved](bug-write-after-not-found.md). The README says "every grant and refusal" | `TestRepeatedFinalResponseIsAnIdenticalReplay` |
| A repeat gets the original status, but a pool's creation and deletion do not | They have no id, and the manual names the exception | `TestEveryOperationThroughCommandsAndClient` |
| `ErrPoolNotFound` means that nothing changed, but `DeletePool` returned it after its own success | [It succeeds](bug-definite-error-after-undecided-attempt.md) | `TestDeletePoolSucceedsIfItsRetryFindsThePoolDeleted` |
| A shard resumes when either stopped node returns, but after a reboot it needs both | [The stall stays](bug-necessary-stalls.md), and the manual says so | `TestKnownBugRebootWhileAVoterIsDown` |
| Readiness never waits for a halted shard, but its nodes were unready | [Their other replicas wait](bug-readiness.md), and the runbook says so. Reporting them ready lost data | `TestHaltedShardFailsReadinessOnlyWhileOtherReplicasWait` |
| Overload gets `overloaded`, or `home_unreachable` | [A silent shard's reason is unknown](bug-wrong-reason.md). The guarantee stays, and that case is a known issue | `TestOverloadIsReportedAsOverloadedAndSalesContinue`, `TestKnownBugStarvedSiteIsReportedAsUnreachable` |
| Progress within 2 s was checked at 10 s | [It is checked at 2 s](bug-promise-check-coverage.md) | `TestTwoSecondLimitAppliesUnlessTheMachineStalled` |
| An alert was 15 s late, and four named no runbook section | [The rules changed](bug-alert-rules.md) | `TestEveryAlertNamesARunbookSection`, `deploy/alerts_test.yml` |
| `balanced` had three definitions | All state the one of the code | `TestAudit` |
| The OpenAPI description had no `404` for a cancel | Added | `TestEveryCallOnAnIDOfADeletedPoolMatchesDescription` |
| The client's manual named `GetIDSite` | It is `GetHomeSite` | `TestManualNamesOnlyDeclaredIdentifiers` |
| The runbook forbids restoring a backup, and a downgrade prescribed one | The downgrade applies only before any sale | None; text only |
