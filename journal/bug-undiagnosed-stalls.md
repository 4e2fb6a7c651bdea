# Failures of the last checks that have no diagnosis

These three seeds broke a promise of progress. None had shown a lost write, an oversell or a false refusal when it ended. A seed replays only on its own commit, since any change of timing changes the run:
`go test ./internal/testing/sim -run 'TestSeeds$' -seed SEED -variant VARIANT -trace-file FILE`.

| Commit; seed; variant | What happened |
| --- | --- |
| `1b7f2a4d`; 201; `state` | In a site of four, all nodes lost power, and one disk was rolled back to before a vouch. One replica of shard 0 recovered, and no leader was elected within 2 s of the last fault. The seed passes on later commits only by their timing |
| `d54ec3c0`; 310695; `raft` | After a vouch, a shard had a leader, two healthy voters and a learner, and committed nothing for 2 s |
| `9e7d1376`; 400427; `mixed` | Three voters waited for two witnesses, of which at least one was down, where the oracle counted a quorum |

The second and the third have since been fixed: [an unannounced demotion](bug-unannounced-demotion.md) and [a drain before a restart](bug-drain-before-a-restart.md).
The first is [a witness that lags beside a restored voter](bug-lagging-witness-is-outdated.md), and has nothing to do with the vouch. Node 3, shard 0's only witness, lagged in shard 2 beside node 0's old disk, and outdated its records.
One voter had ended its poll just before. The other two reported that the witness has no record, and would have accepted a vouch. On that commit, the seed passes under the failpoint `quorum_behind_commit_confirms`.

The promise check's `site-lost-after-cut`, with seed 902117 on `9e7d1376`, saw a complete status with 2 allocated units where it expected 0, between `recover` and `settle`.
The probable cause is a release that the destroyed site had acknowledged during the cut. That loss is documented, but the status should not be complete.

A model review reproduced that the first site of a grown cluster resumes on snapshots during a cut, and loses writes. Its test failed in its setup and was removed, until [the loss was fixed](bug-first-site-ignores-added-site.md).
