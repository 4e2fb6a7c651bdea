# Releases and new rights went to shards that had stopped long before

**Found by** a model that tested the escrow core, and by one that reviewed the code for the same mistake.

**Cause.** The failure detector has no evidence about a route that is unused for 10 s, and "not suspected" counted as reachable. The first release or expiry after a
fault was handed to the failed shard, which cannot be withdrawn. A new or raised pool gave that shard a part, too.

**Fix.** A handoff needs a response from its target within the last second. Otherwise the target is probed, and the release waits or goes to the origin.
A member without such a response gets its part of new units only once it replies, as other sites always did. A prompt response to a probe refunds it to the
budget, so that these probes cannot exhaust it. A read of an id whose release has waited 0.62 s without a handoff now responds with the state before that release.

**Cost.** One round trip for the first handoff on an idle route, and for a new pool's parts inside a site.

**Tests.** `TestExpiryIsNotHandedToLongStoppedBroker`, `TestNewUnitsAreNotSentToLongStoppedShard` and `TestReadPassesReleaseThatHasNoTarget` failed before.
`TestOnlyPromptResponsesRefundProbes` fails without the refund.
