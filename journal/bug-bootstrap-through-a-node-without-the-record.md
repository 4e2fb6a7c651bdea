# One node without the bootstrap's record made the others create a second cluster

**Found by** a model that reviewed [the record at the nodes](bug-second-bootstrap-through-the-api.md).

**How it showed.** Two of three nodes had the file `bootstrapped`. All rebooted on empty directories, and `cluster bootstrap` was sent to the third. It succeeded, and a pool of 10 units sold 20.

**Cause.** Only the node that received the command read its record. The others obeyed its forwarded request.

**Fix.** Each node reads its own record before it creates an initial shard.
A second review found that the command then advised starting the refusing nodes, which were running, because the receiving node's own problem replaced theirs. A refusal now takes precedence.

Two voters without the record still created the shard, until [a later fix](bug-second-bootstrap-without-a-record.md).

**Test.** `TestForwardedBootstrapCreatesNoShardBesideARecord`.
