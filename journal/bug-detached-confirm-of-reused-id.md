# A confirm that got 503 confirmed a later hold with its id

**Found by** a model that reviewed [the delivery of timely confirms](bug-confirm-during-failover.md#longer-outages). No release has the bug.

**Symptom.** On real processes, a node responded `503` to a confirm, and was then paused. The pool was deleted, and a hold on another pool took the freed id. When the node resumed, it confirmed that hold, whose units thus never returned.
In the simulator, the same call closed a freed id that was still unused, so its next grant got `409 cancelled`.

**Cause.** The node keeps sending such a call for 2 minutes, and a leader executed it like a new one.

**Fix.** Those copies carry their age. A leader executes one only on a hold that was granted before the call's receipt, and otherwise saves nothing. An older leader cannot do that, so a node keeps such calls only from cluster version 9 on.

**Limit.** The comparison uses the `expires_at` of the new hold. It fails if the clock that set it was behind both the node's and the present leader's, by more than the time from the confirm to that hold.

**Cost.** A timely confirm survives a lost quorum only after an upgrade is finalized.

**Test.** `TestDetachedCompletionHasNoEffectOnAFreedID` failed before.
