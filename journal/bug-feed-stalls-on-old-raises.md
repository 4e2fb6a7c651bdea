# The feed never passed the raises of an earlier format

**Found by** a model that tested upgrades.

**Symptom.** A consumer that polled every 5 s got incomplete pages for ever, in a healthy cluster.

**Cause.** Only its origin knows whether an old raise was applied. The node asked about one raise after another, so four round trips exceeded a page's 250 ms. It dropped the late result after 2 s, and the next poll began again.

**Fix.** It asks about all of a page's raises at once. That alone would still stall at a round trip over 250 ms, so it also keeps the responses, which are final.

**Cost.** Memory for up to 65,536 responses per node, only in clusters with such raises.

**Test.** `TestSlowConsumerPassesRaisesOfEarlierFormats`, at round trips of 80 and 700 ms.
