# A timely confirm behind a waiting amendment got `409 expired`

**Found by** a model that tested orders on real processes.

**Symptom.** A confirm or an extension arrived 300 ms before `expires_at`, while an amendment of the hold waited for a cut-off site.

**Cause.** At the hold's deadline the amendment restarted before the calls that it had blocked, and expired the hold. The scheduled expiry could also be queued ahead of a confirm that arrived before the real expiry.

**Fix.** The amendment restarts after the blocked calls, and the scheduled expiry stays last among them.

**Cost.** None measured.

**Test.** `TestCompletionBehindAmendmentsIsJudgedByItsArrival` failed before.
