# Without WebSocket, an unreachable site delayed local grants

**Found by** a model that tested the clients.

**Symptom.** A Go client whose endpoint was the proxy took up to 4.5 s for local grants while another site was paused.

**Cause.** A batch keeps its connection until its slowest item is decided, and all sites shared 16 connections.

**Fix.** Each home site has its own queue and connections. Remotely durable writes wait for another site too, and delayed local grants by 2.5 s in a cut, so they have their own as well.

**Tests.** `TestBatchesOfAnUnresponsiveSiteBlockNoOtherSite` and `TestBatchesThatWaitForAnOffSiteCopyBlockNoLocalWrite`.

A second model reviewed this, and found that all batches still shared 96 connections, which two blocked classes on three links fill. Through a real proxy, a local grant took 0.6 s at the start of a cut, and now 0.04 s.
Batches now have their own connections, limited only per link and class (`TestBlockedBatchesDelayNoOtherBatch`). A first test, with a time limit on a grant, failed on a saturated core and was replaced.

**Cost.** With ids of several sites, there are more connections and smaller batches. The shards of one site still share theirs.
