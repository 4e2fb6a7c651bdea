# Waits of 2 to 3 s after a recovery

The promise check reported longest waits of 2.0 to 2.9 s, against the documented 2 s. Its records, beside the nodes'
leadership logs, gave three causes. All runs shared a 32-core machine, at load averages of 17 to 35.

| Calls | Cause | Result |
| --- | --- | --- |
| Releases and raises in sold-out pools, after a whole site resumes | Leadership returned to a preferred node 0.8 and 1.5 s after the resume, and the new leader waited 1.5 s for old leases. The postponement that prevents this had elapsed during the pause. | Fixed: a leader that outlasts a pause of 1 s postpones the return by 2.5 s. |
| Adjustments through a proxy whose node is paused | The attempt's timeout of 5 s must outlast a node's wait for other sites. | Fixed: after 250 ms the client probes `/healthz`, and leaves a node that is unresponsive for 500 ms. |
| Releases, and calls on the same ids, after restarts | The election, plus 1.5 s for old leases. A site that reboots while a remote node is down also waits 1 s for that witness, which gives 2.7 to 2.9 s. | Unchanged and documented. Both waits are for safety. |

Longest waits of `kills-and-pauses`, by seed. The versions were not alternated, and the load was lower afterwards.

| Version | Seconds |
| --- | --- |
| Before | 1.62, 3.08, 1.67, 2.37 |
| After | 1.53, 1.83, 1.85, 1.63, 1.06, 1.88, 1.71, 1.82 |

The first guess was a regression, because seed 1 had gone from 1.5 to 2.9 s. But one binary gave both 1.3 and 3.1 s, so
nothing was bisected. Lowering `--progress-timeout` to keep records also shortens the vouch's timeout, which caused three
false failures.

The check now measures each shard's first grant separately. The slowest over all 27 scenarios, with seed 1:

| After | Seconds |
| --- | --- |
| A heal, in `cuts` | 0.13 |
| A node is killed or paused | 0.53 |
| Processes restart, also two of three | 0.56 |
| An upgrade | 0.81 |
| A site reboots while a remote node is down | 1.17 |

## A snapshot that commits wait for

Seed 24224 committed nothing for 2 s after two voters restarted while the third stayed down. One second was the wait for a stopped
witness, which is for safety. In the rest, the only follower fetched a snapshot under the throttle that protects a shard's sales, although
this shard had none until the transfer ended. The leader now marks such chunks as urgent: four times the size, and no pauses.

| | Before | After |
| --- | --- | --- |
| The seed's slowest snapshot | Over 0.78 s | 0.23 s |
| First commit with a follower that is 20 s behind, on links of up to 30 ms | 38.4 s | 1.04 s |

Fetching during the wait for witnesses was rejected. The peer may be on a history that a witness is about to halt, and its records
would make the follower diverge from the right disks. The copy still takes the time that its bytes need.

## Two waits for one stopped witness

Two restarted voters waited 1 s for a stopped witness, and meanwhile the third lost power with the only copy of their target. The round that
replaced the target waited another second for the same witness. Such rounds now keep the first deadline, and that seed commits after 1.3 s.
