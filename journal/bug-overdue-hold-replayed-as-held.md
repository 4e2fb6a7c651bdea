# A replay called an overdue hold `held`

**Found by** a model that reproduced the project's recorded wrong answers.

**Symptom.** While 12,000 expiries were paced, a replay had the state `held`, and the next confirm got `409 expired`. Also, an amendment of a confirmed and refunded order was told that it was "released before it was confirmed".

**Cause.** A grant's replay skipped the expiry that precedes every other call. The code `released` had one text.

**Fix.** The replay expires the hold first. From cluster version 9, a new refusal of an extension or an amendment saves whether the grant had been confirmed, which selects its text. Saved refusals keep their bodies.

**Cost.** The replay of an overdue hold waits for its expiry, as a read does.

**Test.** `TestReplayExpiresAnOverdueHold` and `TestReleasedRefusalSaysWhetherTheGrantWasConfirmed` failed before.
