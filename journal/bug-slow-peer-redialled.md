# A small site replaced the connections of a peer that was only slow

**Found by** a model that reviewed changed tests. `TestSlowPeerKeepsItsConnection` had moved from 2 nodes with TLS to 200 without.

**Symptom.** In its first form, the test counted 5 dials in 3 s. Each costs the slow peer a handshake, and discards the frames that wait for it.

**Cause.** The [prompt redial behind a TCP proxy](bug-cut-behind-tcp-proxy.md) applied to every connection.

**Fix.** The handshake compares the dialler's address as each end sees it. If they agree, the acknowledgements come from the peer's own kernel, and the connection gets the full 8 s again.

**Cost.** Eight bytes in each direction of the handshake, in peer protocol 7. NAT counts as a proxy. A transparent proxy that keeps both address and port does not, so its links heal up to 8 s late.

**Tests.** `TestSlowPeerKeepsItsConnection` has its first form again. The tests of the dial rate now run behind a proxy, where that rate applies.
