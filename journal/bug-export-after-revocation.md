# An export continued after its token's revocation

**Found by** a model that tested access control.

**How it showed.** A slowly read export delivered releases that were made 3 s after the revocation.

**Cause.** The token was checked only before the first page.

**Fix.** It is checked after the read of each page. The export then ends with an `unauthorized` line, and without the final chunk.

**Test.** `TestExportEndsWhenItsTokenIsRevoked`.
