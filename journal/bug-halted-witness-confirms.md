# A halted site confirmed another site's restored voters

**Found by** a model that ran directed restores on real processes.

**Symptom.** Two of three sites rebooted on volume snapshots. The third halted the first, and was then cut off. The first still confirmed the second's voters, and 91 of 90 units were sold.

**Cause.** Only a watermark outdated the records of other sites. A halt had done so too, until [that stalled a remedy](bug-old-witness-confirms.md). No model had halts.

**The same kind.** Each of these lost a grant in the simulator:

| Case | Change |
| --- | --- |
| The node is halted | A halt durably outdates every record from before the start |
| It reboots, and lacks the voter whose response would halt it again | The same |
| Two other voters get their latest disks, and it catches up on its old one | The same |
| It halts after its response, while the poll still waits for a voter | A poll keeps asking the witnesses, and uses their latest responses |
| It is behind a watermark, and loses power between the sync of its marks and that of its WAL | Each start acts on the saved marks |

By reading, and without a test: a halted witness passes no outdated record on, and a halt's marks are synced after its records.

**Rejected.** Responding "no record" only while a replica is halted adds no stall after the remedy, but cannot cover the third case.

**Cost.** A lagging disk halts too, and no node can tell it from a restored one. If it has a shard's only record, that shard now needs a vouch after the remedy.
That affected 2 of 1,019 sequences of depth 2 on four nodes, and none on two sites of three. Both begin with a hung disk, which the oracle now counts as lagging.
A halted site also confirms no intact one, so `TestOldDirectoryThatReturnsLastConfirmsNoOtherSite` vouches for its intact site.

**Tests.** The five of `halted_witness_test.go`, such as `TestHaltedSiteConfirmsNoOtherSite`, fail without the fix.

**Review (model-labelled).** Four tests fail if a halt outdates nothing. A poll could still end before its witness halted: with their third voter down, two restored voters knew that both lacked a commit,
and confirmed another site for as long as they waited. On real processes an acknowledged grant read `404`. Such a node now responds "no record" (`TestQuorumThatLacksACommitConfirmsNoOtherSite`).
All 4,671 sequences of depth 2 on `4`, `3,3`, `9` and `3,3,3` pass with the oracle unchanged. `TestOldDirectoryThatReturnsLastConfirmsNoOtherSite` now vouches only if the other site has halted.

If the third voter returns on its latest disk, the two catch up without a halt, and their old records counted again, until [a later fix](bug-restored-witnesses-caught-up.md).
