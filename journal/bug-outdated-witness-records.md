# Outdated witness records confirmed restored volumes

**Found by** a model that reviewed the [succession of drained witnesses](bug-drained-witnesses.md). The damaged WAL was a lead from reading.

**How it showed.** Two witnesses were drained, the site sold and lost power, and they were undrained. The site started on volumes from before the sale, and the grant was `404`.

**Cause.** A witness could not say that its record was not the latest. An undrained one kept the record from before its drain, and refused its successor's. One with a damaged WAL fell back to an earlier record.

**Fix.** A record is durably *outdated* once it has been passed on, or its WAL was damaged. It still contradicts a disk, but confirms none until a report or a passed-on record arrives.
Letting a passed-on record simply replace another erases the evidence against a fork, as `bug_displaced_record_dropped` in `spec/fork.pml` shows. So the witness keeps the displaced record,
and responds with both until a leader has found that its history covers it.

**Cost.** Two fields per record. A site that is down during an undrain waits for the successors. If its only witness has a damaged WAL after a power loss, it needs a vouch, as with a wiped one.
`TestRandomFaults` vouches in that case too.

**Not covered.** A witness that is down from before its drain until after its undrain looks like one that was only cut off. One that crashes between dropping the damage and its next sync forgets that its records are outdated.
A witness keeps only the first displaced record.

**Tests.** `TestUndrainedWitnessesGetTheLatestRecordsBack`, `TestUndrainedWitnessesConfirmNothingWhileTheirSuccessorsAreDown`,
`TestUndrainedWitnessKeepsItsRecordOfAnotherHistory` and `TestWitnessWithADamagedWALConfirmsNothingUntilTheNextReport`.
