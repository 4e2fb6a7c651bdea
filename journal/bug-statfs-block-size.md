# Disk space was 256 times too large

**Found by** a model that tested monitoring. The file system had an `f_bsize` above its `f_frsize`.

**Cause.** `statfs` counts blocks in units of `f_frsize`.

**Fix.** `MeasureSpace` uses that on Linux.

**Tests.** `TestSpaceIsCountedInFragments`.
