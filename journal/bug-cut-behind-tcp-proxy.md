# A link behind a TCP proxy healed 7 s late

**Found by** a model that read the documented limits, and reproduced this one with a proxy that discards data during a cut.

**Symptom.** 7.3 s from the heal to a grant, where 2 s are promised.

**Cause.** A connection whose data the far kernel acknowledges counts as slow and not as failed, and is kept for 8 s more. That stops an overloaded site
from spending its CPU on handshakes. A proxy acknowledges too.

**Fix.** The allowance now applies only inside a site. A node has few connections to other sites, and emulated links never had the allowance there, so
the runs on 1,000 nodes had already measured this rule. The case now takes 0.13 s.

**Still open inside a site.** There, a proxy that holds data and a peer that is short of CPU give the sender the same evidence, and the storm of handshakes
that a prompt redial causes stopped 1,000 nodes from selling. A [relay](bug-cut-inside-site.md) covers one such link. That storm grows with the site, so the redial
[behind an intermediary](bug-slow-peer-redialled.md) now waits 40 ms per node of the site, up to 8 s. With two nodes, the first response came 0.25 s after the heal. In a large site, a node whose local links are all cut behind proxies still returns up to 8 s late.
A probe without TLS could tell the two apart, and was not built.

**Tests.** `TestLinkBetweenSitesHealsBehindProxy`, and `TestOnlyLinkInsideASiteHealsBehindProxy`, which fails with the fixed 8 s.
`TestKnownBugOnlyLinkInsideALargeSiteHealsLateBehindProxy` is an expected failure.
