# An id was granted again after its confirm had got `409 expired`

**Found by** a model that saw it once.

**Symptom.** After the pool's deletion another pool granted the id, although the API says that it stays closed. A delayed copy of the refused confirm would have confirmed the new hold.

**Cause.** Only refusals with a record of their own closed the id. The `409` of a confirm, an extension or an amendment was part of the grant's records, which a deletion drops.

**Fix.** Those refusals also write the id's marker, in the function that completes every call.

**Cost.** One short record for each such id, which a deletion does not free.

**Test.** `TestRefusedWriteKeepsItsIDClosedAfterADeletion` failed before.
