# A recovery retired a shard that served

**Found by** a model that tested the operator's commands on real processes. A node responded to the command's survey and then paused. Its shard failed over and sold, and was retired. The previous release has it too.

**Cause.** A shard counted as stopped after 3 s, but a call to a silent node takes 10 s. So the shard got one attempt, at that node.

**Fix.** While a node leaves an attempt unanswered, the command continues for up to three rounds, each through the next node.

**Cost.** Up to 20 s more if nodes fall silent during the command. Three consecutive nodes that do so still make a shard look stopped.

**Test.** `TestRecoveryRetiresNoShardWhoseLeaderPausesAfterTheSurvey`.

A second model reviewed the fix by reading it, and saw its test fail without the fix.

## A node that waits for its first contact

**Found by** a model that reviewed [the wait for slow links](bug-slow-link-refused-while-connecting.md), on real processes. That change caused it, and no release has it.

**Cause.** A node that had never reached the shard's site refused the first attempt only after 3 s. That counted as a response, so no second node was asked.

**Fix.** The command always makes three rounds. Up to 9 s, instead of 3 s, pass before it retires a shard that only such nodes are asked about.

**Test.** `TestRecoveryRetiresNoShardThatOneStartedNodeCannotReach`.

**Review.** Another model repeated the case on real processes: the previous build retired the shard, and this one did not. The runbook's first run, with `--timeout 1s`, left a serving site alone.
For a wiped site it added the recovery and exited with 4 after 7.4 s, and the second run succeeded. With the other site just restarted, that first run took 7.5 s before the fix, and no longer with it.
