# Connections used every descriptor, and the node exited

**Found by** a model that tested overload, with a read token and with none.

**Symptom.** Streams or silent connections passed the connection limit. The next WAL segment then failed with `too many open files`, which stopped the node.

**Cause.** The limit was checked only if a connection's first request had a route. fasthttp's hard limit does not count streams. Peer handshakes alone could take the whole reserve of 1,024
descriptors, which also had to hold two connections per peer. And `EMFILE` counted as a disk failure.

**Fix.** The listener counts each socket until its `Close`, and closes those beyond the hard limit. The `503` precedes routing. A quarter of the descriptors is reserved, and peer handshakes
get a sixteenth. If descriptors run out regardless, opening a file waits for one, like a slow disk.

**Cost.** The full 16,384 connections need a limit of 27,307 open files instead of 21,504. The shipped unit has more.

**Tests.** `TestEverySocketCountsUntilItCloses`, `TestDirectoryWaitsForAFreeDescriptor`.
