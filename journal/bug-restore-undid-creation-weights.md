# One small order undid a creation's weights

**Found by** a model that reviewed [the restore after one large request](bug-large-request-drained-other-sites.md), before its release.

**Symptom.** A pool of 60,000 was created with the weights 9, 1 and 0. After one grant of 2 units in the third site, the first had 45,248 units, against 51,115 with `121a5fa5`.
With five sites in the simulator, 54,600 became 37,975. One grant of 2,500 likewise moved 11,450 units to an idle site of a pool that demand had placed.

**Cause.** Any transfer for a waiting request scheduled a restore, which requests half of an equal share, however little the donor had given.

**Fix.** Unless a requester had a rate, a restore requests from each site at most the units that the donor gave to waiting requests. The first site now keeps 51,115, and the idle one 3,123.

**Cost.** None measured.

**Test.** `TestSmallGrantAtEmptySiteKeepsCreationWeights`.
