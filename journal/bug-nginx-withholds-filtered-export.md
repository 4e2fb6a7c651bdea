# The shipped nginx withheld a filtered export

**Found by:** a model that reviewed the [fix for slow exports](bug-slow-export-cut-by-receive-buffer.md), which had caused it.

**How it showed:** An export of 13 holds among 25,000 grants in another site took 16 s at a node, and with the released configuration. Through the new one, the command and the proxy never got a header, and failed.

**Cause:** nginx buffered every export. It then flushes a TLS connection only when 16 KiB have accumulated, whatever `postpone_output` says. That withheld the header, the lines and the heartbeats.

**Fix:** nginx obeys `X-Accel-Buffering` again, and sends `Escrowd-Buffers-Exports`. For such a request, a node allows buffering unless `state` or a restricted token filters the export. A condition in nginx could not see the token's scope.

**Cost:** Behind nginx, a filtered export that is read at a few KB/s can be cut with an error, as in the previous release.

**Test:** `TestNginxRelaysFilteredExportWithoutBuffering` and `TestOnlyUnfilteredExportAllowsBuffering`. The stub of `TestNginxDrainsExportAndReportsItsTruncation` now responds to the header as a node does.
