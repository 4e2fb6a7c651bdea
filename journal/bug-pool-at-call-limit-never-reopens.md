# A pool at its limit of calls could be closed, and never opened

**Found by** a model that reproduced the project's recorded stalls.

**Symptom.** After 1,000 opens of an open pool and one close, every open got `400`.

**Cause.** Only a close was exempt from the limit.

**Fix.** An open that changes the state is exempt too, up to 20,000 calls.

**Limit.** Some bound must remain while a notice carries every call. Dropping an old call would let its repeat undo a later one.

**Cost.** A pool's sale can hold 20 times as many calls, and each call rewrites it.

**Test.** `TestPoolAtItsCallLimitReopens` failed before.

**Schedules.** They were still refused after 500 calls of any kind, so that they could not prevent an opening, which no longer needed that. They now have the limit of a reopening, and `TestScheduleHasTheLimitOfAReopening` failed before.
The largest sale is no larger, since 1,000 windows in all still bound them. `TestKnownBugPoolAtItsWindowLimitRefusesASchedule` shows that remaining limit.

**Review.** A second model rolled real nodes between the previous release and this one, with a pool of over 520 calls. An old leader still refuses a new schedule with `400`, but enforces and replays one that a new leader accepted.
