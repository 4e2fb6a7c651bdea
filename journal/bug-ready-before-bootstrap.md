# Nodes are ready while no shard has ever served

**Found by** a model that tested the first start, on real processes.

**Symptom.** One machine did not start, so the bootstrap timed out with every shard pending. After 10 s the other sites' nodes passed `/readyz`, and gave `503` to every write.

**Cause.** A follower of a shard that waits to be registered reports no problem, so it counted as a replica that serves.

**Failed attempt.** A replica was to count only once its shard had responded to this process. The nodes stayed ready: pending shards exchange registration messages,
and the directory takes any reply as proof that a shard serves. Routing depends on that rule, so it was left.

**Fix.** A replica counts only once it has applied its shard's registration, or is halted. Its own rows show that, without the directory.

`cluster status` also said that such a shard's voters had elected no leader, as a model saw that read the manual against a running cluster. It now has a finding for a leader that waits for its registrars.

**Cost.** A follower of a new shard is ready up to one heartbeat later.

**Tests.** `TestNodesAreNotReadyDuringAnUnfinishedBootstrap`, `TestStatusNamesShardsThatWaitForTheirRegistrars`.

**Review.** On real processes, a model saw no ready node while one machine of three sites was missing, and the new finding. Every node became ready after that machine's replacement.
In a rolling upgrade from `121a5fa5` and its rollback, each voter, spare and added node was ready within 0.6 s.
