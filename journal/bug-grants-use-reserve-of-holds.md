# Grants used the disk space that the holds needed

**Found by** a model that tested the disk reserve. It was a known issue.

**How it showed.** Open holds took over a tenth of the disk, and grants filled the rest. Confirms then got `503` before every hold was confirmed.

**Cause.** The reserve against grants was capped at a tenth of the disk, whatever the holds needed.

**Fix.** Every level below that of completions leaves what the holds need. New holds stop slightly earlier than grants, so that the holds of a deleted pool can still be removed.

**Cost.** A disk with many open holds stops selling earlier, until they end.

**Test.** `TestGrantsLeaveTheSpaceOfHolds`.

A second model reviewed this with three nodes on one tmpfs or ext4 volume of 48 to 400 MiB. Confirms succeeded after grants had filled it.
