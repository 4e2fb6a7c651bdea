# A repaired machine shared the label of the node that had left it

**Found by** a model that tested the operator's tools.

**Symptom.** After `node replace fra-2 H4`, a spare that was added on the repaired H3 never replaced a dead voter, and `node drain` counted two
hosts where there were three. `node replace` and `cert issue` also said to copy the node's private key to H3.

**Cause.** A moved node keeps its `host` label, which fixes the founding placement. `node add` used the address as the label, and so gave the spare the same one.

**Fix.** If another node has taken that label to another machine, the new node gets `H3#2`. The advice names the host of the peer address.

The first version always made a new label. But a file that an operator wrote can have `host = "db1"` beside an IP address or `db1.example.com`, and
`node add fra db1` then means that same machine. A second label would let it hold two replicas of a shard, which is worse than the bug. So a name
keeps the label if the other node's address is an IP address or extends that name. The command prints the label, and adding by IP address avoids the ambiguity.
A model that reviewed it noted what is left: a label beside an unrelated DNS alias of the same machine looks like a moved node, and got a second label.
Both have the same file and command, so `node add` now refuses that case, and asks for `--host-label`. It makes a second label by itself only if both
hosts are IP addresses. A DNS lookup was rejected: names with different addresses can be one machine, and the operator's machine may resolve neither.

**Cost.** A new flag, without which the refused case could not be added at all. Adding a repaired machine by its name needs the flag.

**Tests.** `TestRepairedMachineIsAFailureDomainOfItsOwn`, and `TestLabelThatMayNameItsNodesMachineIsShared` for the exception.
`TestAliasOfAMachineGetsNoSecondLabel` fails without the refusal.
