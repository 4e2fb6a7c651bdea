# HAProxy's send buffer stalled large lists

**Symptom.** A caller on HAProxy's own machine read a list of 4,000 pools in 3 ms, but 19 of 100 reads took over 190 ms.

**Cause.** The fix for [slowly read exports](bug-slow-export-cut-by-receive-buffer.md) had set `tune.sndbuf.client` to 32 KiB. On loopback one segment has 32,741 bytes or more, and the caller delays its acknowledgement of a single one.

**Fix.** Both `bind` lines limit segments to 8,960 bytes, those of a jumbo frame, so no real network is affected. Three runs of 100 reads had no stall, and a maximum of 21 ms.

**The alternative** was a larger buffer, which might cut slow readers again. 120 readers of 1,500 bytes a second read an export through the passthrough for 150 s, in one run for each row:

| Send buffer | Segment limit | Readers cut |
| --- | --- | --- |
| 32 KiB, as before | None | 3 |
| 48 KiB | None | 3 |
| 64 KiB | None | 1 |
| 32 KiB | 16,000 | 1 |
| **32 KiB** | **8,960** | 0 |
| 32 KiB | 1,460 | 0 |

These counts do not separate the options. In six smaller runs of the chosen one, with 16 such readers each, two runs had a cut, and in four runs without the limit none had.
So the earlier fix made such cuts rare and did not end them. The segment limit was kept because it changes nothing outside loopback.

**Test.** `TestHAProxySendBufferHoldsSeveralSegments`.
