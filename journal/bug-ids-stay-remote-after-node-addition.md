# New ids stayed in another site after a node was added behind a balancer

**Found by** a model that tested the clients.

**How it showed.** 25 s after the balancer's reload, with a healthy cluster, all of a proxy's new ids named the second site.

**Cause.** A stream whose handshake named a node that the layout lacked had no site until it closed.

**Fix.** The link keeps the node's name and its previous site, and each new layout resolves the name again.

**Test.** `TestBalancerLinkToAnAddedNodeKeepsItsSite`.
