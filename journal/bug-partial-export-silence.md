# The proxy cut a partial export when a large site was lost

**Found by** a model that read the proxy. It was shown on scripted shards, not on processes.

**Symptom.** A site of 200 shards failed during a partial export. The proxy ended it with an error after 10 s, without the next site's grants or the missing shards' names.

**Cause.** The node tried 16 shards at a time, each round took a second to fail, and it wrote nothing meanwhile.

**Fix.** Rounds double while every page fails. A longer timeout at the proxy was rejected, since it would also delay the error for a paused node. Heartbeat lines would break released clients.

**Test.** `TestPartialExportOutlastsTheLossOfALargeSite`.

**Cost.** One round can hold an additional page per failed shard. Rounds that time out take 4 s each, so three can still end the export with an error. Its repeat skips the shards that are unreachable.
That was [fixed later](bug-partial-export-timeouts.md).
