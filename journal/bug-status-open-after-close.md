# A status said `open` for a pool that never opened

**Symptom.** A pool was closed just before its `opens_at`. For a moment after that time, a complete status said `"open": true`, although no shard ever sold.

**Cause.** A node's table of figures is polled every 200 ms from one that is polled as often. The status compared that older `opens_at` with the present time. The figures were within their promised age, but the combination had never been true.

| Option | Result |
| --- | --- |
| Use only the time of the figures | Always true at some instant, but the end of a window, which was exact, would show late |
| Use the time since which every site has been read | It lags by the longest round trip, and never advances during a cut, in which a site must still open |
| **Open only if it is open now, and was at the latest reading of any site** | Chosen. A close is acknowledged once every site has it, so one site's reading is enough |

That alone shows each opening up to two polls late. So a node's read of one pool waits for the next reading in that moment. Only a bounded number do, since a pool gets most reads at its opening; the others, lists and proxies say `false` until then.

**Ancestors.** `open` also ignored a closed parent, while every grant got `423`. It now includes the ancestors, at one lookup for each run of siblings in a list.
That would have made `pool open` call its own replay superseded, and an import call a child closed. Both need the pool's own state, so the status also has `closed_ancestor`.

**Not changed.** The dashboard still uses the present time alone.

**Tests.** `TestPoolThatIsClosedJustBeforeItsOpeningIsNeverOpen` and `TestPoolIsClosedWhileAnAncestorIs`.
