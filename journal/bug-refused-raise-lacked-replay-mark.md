# An overlapping repeat of a refused raise was not marked as a replay

**Found by** a model that tested the core.

**Symptom.** One raise went to two nodes, 20 ms apart. Both responses had the right `404` or `400`, and neither had `Idempotent-Replayed`.

**Cause.** The origin marked the second refusal, but the router kept only its code while it unclaimed the id.

**Fix.** The router keeps the mark too, at no cost. The other steps of a raise pass the whole response on.

**Test.** `TestOverlappingRepeatOfARefusedRaiseIsAReplay` failed before the fix.
