# The dashboard showed a wrong state for sections, presales and recovered pools

**Found by** a model that tested the dashboard in a browser.

**Symptom.** A section was "on sale" while its parent was full or closed. A pool in its presale was "closed". After a recovery the page claimed that it could not read every shard, and omitted the quarantined units.

**Cause.** The page got a subset of the pool's own status, without its parent, windows and quarantine, and it took every incomplete status for an unreachable shard.

**Fix.** The node reads each listed pool's ancestors, and sends the minimum of their available units, and the intersection of their schedules: the open channels and the next opening.
The page tells an unread shard from a pending settlement, and shows the quarantined units.

**Cost.** Up to two more reads of the node's own table per poll.

**Tests.** `TestAvailabilityIncludesAncestorsAndSchedules`; the browser tests "shows a section under a full or closed parent, and a presale" and "leads from two lost machines to a settled site".
