# `events --cursor-file` skipped events after a power loss

**Found by** a model that cut the power of loop devices. 950 of 1,000 events never appeared in the output file.

**Cause.** The cursor was synced, while the output stayed in the page cache.

**Fix.** The command syncs its output first, if that is a regular file. A crash can also tear the last line, which the first repeated event then continued, so the command starts by ending such a line. What reads a pipe must store its own cursor.

**Cost.** Two more flushes per page.

**Tests.** `TestEventsAreSyncedOnWholeLinesBeforeTheirCursor`.
