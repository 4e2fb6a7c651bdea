# Leftover WAL segments made a complete copy count as damaged

**Found by** a model that tested the operator's procedures on real processes.

**Symptom.** A site's directories were moved with two passes of `rsync -a`, without `--delete`. Every node reported a damaged WAL and set its
current segments aside, and none of 205,000 grants was readable.

**Cause.** The replay began at the lowest segment on disk, and took the gap after the obsolete ones for corruption.

**Fix.** It begins at the first required segment of `wal.bounds`, and deletes the earlier ones. That has no cost. A directory that this build
has not yet written has no bounds, so its copy must still have no extra files.

The first version deleted them on the word of bounds that were readable but not yet synced. `TestWALSurvivesCrashes` then found a false
"segment is missing" after a power loss, so the start first rewrites the bounds.

**Test.** `TestWALIgnoresSegmentsThatItHadReleased`.
