# The advice for two lost disks omitted the new machines

**Found by** a model that tested the dashboard in a browser.

**Symptom.** With two of a site's three machines lost, the status advised `cluster recover`. That was recorded, and then timed out. The status then called the
survivor's intact disk empty, and advised a bootstrap. With two dead nodes it also showed "Start them" beside "Restart no other node".

**Cause.** The advice ignored that a new incarnation needs running nodes on three hosts. Nodes report only the current incarnation, so one that is not yet created looked like a new cluster.
The survivor was not ready because of its stopped shards, and got the remedy of a node that is catching up.

**Fix.** Each advice to recover counts the site's running hosts, and begins with the replacement if they are too few. A recovered shard without a log has its own finding, which names
the voters that it waits for. A node with a replica of a stopped shard has no finding of its own.
`cluster recover` now adds no recovery until every first voter responds, and names those that do not. Meanwhile it checks again whether the shards serve, since the missing nodes may return with their disks.
It waits at least 10 s: with only the first run's `--timeout 1s`, the runbook's test failed on a node that had just been started.
With `--force` it records the recovery at once, because that stops a shard which may oversell.

**Cost.** The texts of some findings have changed.

**Tests.** `TestRecoveryIsRecordedOnlyWithEnoughRunningHosts`, those of `clusterstatus/advice_test.go`, and the browser test "leads from two lost machines to a settled site".

`cluster recover` now records nothing without three running hosts, so the browser test no longer reaches a pending recovery. It checks that none is recorded, and follows the advice to the end.
`TestPendingRecoveryNamesMissingVotersAndNeverAdvisesBootstrap` keeps the advice for that state.
