# An export showed a half-applied cancel or exchange

**Found by** a model that tested reads.

**Symptom.** Without any fault, a line had a cart's seats but not its parking, or both the old and the new seats.

**Cause.** A cart returns its items one by one while its id is locked. The export read the record without that lock.

**Fix.** A page ends before an id with an unfinished return, and the next one waits behind it. Waiting for every locked id was rejected: a plain release changes nothing until it ends, and can wait for a whole cut.

**Cost.** An export waits as long as a read of that id would, and fails if that would.

**Test.** `TestExportShowsNoPartlyReturnedCart`.
