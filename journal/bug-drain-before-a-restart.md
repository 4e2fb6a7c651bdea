# A drain just before a restart left too few witness records

**Found by** simulator seed 400427 of variant `mixed`. A model that tested under stress diagnosed it, and reproduced it on real processes.

**How it showed.** In one site of 13 nodes on four hosts, a node was drained, and all processes restarted but those of one host. A shard with three intact, running voters stayed stopped.

**Cause.** The drain made another node a witness, which had never had a report. With two witnesses down, two of five had a record. The drained node's own record [must not count](bug-drained-local-records.md).

**Fix.** A shard without remote witnesses also reports to each node that one drain would make a witness. Its record is as current as any other, so no safety rule changes.
The stall oracle's list of local witnesses ignored hosts, and now follows them.

**What remains.** Several drains between the last report and the restart can still add a witness without a record. The shard then waits for a stopped one.

**Cost.** In a site of more than eight nodes, one more report per shard and second if each node has its own host, and at most eight.

**Test.** `TestDrainJustBeforeARestartLeavesEnoughRecords` fails under `standby_witness_gets_no_reports`. The seed does not replay after a change of the reports.
