# A restored shard served for 62 s beside a copy with later commits

**Found by** a model that reviewed the [halt on a longer copy](bug-restored-site-ignores-off-site-copy.md), in the simulator. The holder was no witness, and was up and reachable.
The restored shard reported a confirmed grant as not found.

**Cause.** A new leader queried two candidates per site, and the other nodes only if the selected copy lacked over 1 MiB. Otherwise it learned of a former holder from that holder's notice, after 62 s.

**Fix.** At its first session, a leader after its incarnation's term 1 queries every node of the other sites that is not removed. It repeats the query until the node responds, at intervals that double up to a minute.
The rule for a halt is unchanged, and so are the messages.

**Failed attempt.** The first version also queried in term 1, where no former holder exists. Those messages at a cluster's creation changed every simulated run, and two statistical tests failed:
`TestReplicationCost` with 195.1 fsyncs against 195, and `TestChoicesBoundTheirP95Wait` with two outliers against one. Over 48 seeds the fsyncs were 194.5 with it and 193.9 without, at a standard
deviation of over 2, and one of six groups of eight seeds exceeded the limit without it. The outliers were not examined. Both tests are unchanged.
The second version still queried in term 1 of a recovered incarnation, and `TestSiteThatWasCutOffIsRecoveredAndSettled` failed the conservation check during its settlement. That failure also occurs
without this fix, in about a fifth of seeds 0 to 99. Its cause is unknown.

**Cost.** One query and one response per remote node and leadership, and then one query a minute for each node that stays down.

**Not covered.** The shard does not wait for the responses, because a cut would then stop every new leader. It serves for about two round trips between sites, or for as long as the holder is unreachable.
Voters on snapshots from before the shard's first election still depend on the notice.

**Test.** `TestRestoredShardHaltsOnTheCopyOfAFormerHolder`.

**Reverted once.** A long test failed with this fix, which had only shifted the timing of [another bug](bug-forced-recovery-before-first-copy.md).
