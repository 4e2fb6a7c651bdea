# A settlement expired a hold that a refusal had shown to be released

**Found by** the promise check, in a run of `cluster-restored`.

**Symptom.** A hold's release got no response, and its confirm got `409 released`. The units were resold. After the settlement the hold was `expired`, and the release's repeat reported 0 units.
The record therefore showed both orders at once, which the check reported as an oversell. No counter was wrong.

**Cause.** An unanswered release of an overdue hold is left to its repeat, because the expiry may have come first. The refusal that excluded this was ignored.

**Fix.** After a `released` or `cancelled` refusal of a confirm, an extension or an amendment, the id's unanswered releases and cancels apply to an overdue hold too.

**Test.** `TestRefusalProvesTheUnansweredReleaseOfAnOverdueHold`.

A model that reviewed the settlement shuffled a file's lines on real processes. If an empty release was listed before the cancel that had preceded it, as concurrent calls can be, the hold was imported as expired.
The cancel now comes first if its response shows `released`: `TestEmptyReleaseThatIsListedBeforeItsCancelProvesNoExpiry`.
