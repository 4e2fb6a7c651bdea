# A slowly read export was cut behind nginx and the proxy

**Found by** a model that tested the clients.

**Symptom.** Readers of 1,500 bytes a second lost their exports after 2 minutes behind nginx or `escrowd proxy`, and not at a node.

**Cause.** The intermediary's receive buffer grows to megabytes, and the kernel reopens its TCP window only in large steps. The node therefore saw no progress.

**Fix.** The export connections of the Go client, and so of the proxy, have a fixed receive buffer, as have those of the shipped HAProxy to its nodes. nginx 1.22 has no such setting, so it now reads an export at full speed into a temporary file.
HAProxy cut 22 of 40 such readers. A receive buffer of 32 KiB still cut 4, and one of 16 KiB with half the former send buffer cut none, in one run each.
A longer timeout at the node was rejected on paper: it would have to cover a buffer of 32 MB, and a reader that has stopped would keep its export for hours.

**Cost.** An export moves at most 64 KiB per round trip between the client and its node. nginx needs up to 1 GiB of temporary space per slow export. HAProxy's smaller buffers limit every response to 64 KiB per round trip to the caller, and 32 KiB per round trip to the node.

**A bug in the fix.** A model that tested the clients saw stalls of 200 ms. The Go client shrank the buffer after the TCP handshake, so the kernel dropped data inside the advertised window. It now does so before.
Three exports of 60,000 grants on loopback had 9 drops and took 0.43 to 0.73 s; three afterwards had none and took 0.40 to 0.47 s. No test checks the drops, which depend on timing.

**Still open.** nginx's TCP passthrough, [filtered exports](bug-nginx-withholds-filtered-export.md), and the part of an export beyond 1 GiB, keep the large buffer.
No test shows that: it takes the node's fixed timeout of 2 minutes, and a stub with a shorter one would depend on the kernel's tuning of that buffer.

**Tests.** `TestExportConnectionHasFixedReceiveBuffer`, `TestNginxDrainsExportAndReportsItsTruncation`. On real processes, all 32 slow readers got their 150,000 lines.
