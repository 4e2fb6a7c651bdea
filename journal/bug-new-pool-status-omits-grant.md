# A new pool's complete status omitted an acknowledged grant

**Found by** a model that checked its record of requests under faults, also on `121a5fa5`.

**How it showed.** For 1 s after a pool's creation, a status at the creating node promises every earlier grant. When the selling site was cut off in that second, the status waited, and then said `complete: true, allocated: 0`.

**Cause.** The status waited for a reading from after the call, but judged completeness by the ordinary limit of 1 s before it.

**Fix.** Both use the time of the call.

**Cost.** Such a status can wait a second time, for up to 1 s, and is then incomplete.

**Test.** `TestStatusOfOwnNewPoolIsIncompleteWithoutAnEarlierGrant` failed before. The finder's case went from 5 of 5 stale statuses to none.

**Review.** A second model ran six real nodes with 1 and 100 callers. Up to round trips of 700 ms, every status was complete, and about as prompt as before. At 900 ms one caller waited up to 1.4 s instead of 1 s, and 198 of 200 concurrent statuses were incomplete.
By reading, `findUnknownPool` still uses the ordinary limit, for a pool that has not reached the table 1 s after the call.
