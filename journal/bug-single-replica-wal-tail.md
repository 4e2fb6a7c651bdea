# With one replica, damage up to the WAL's end lost grants silently

**Found by** a model that read the documented limits, and showed it on a real process.

**Symptom.** The last blocks of the WAL were zeroed during a reboot. The node started, logged nothing, and sold 9,005 of 9,000 units.

**Cause.** Zeros at the end look like an unwritten tail. The seal, an empty frame after the last flush, is lost with the frames before it.

**Fix.** With `replicas = 1`, each flush writes its sequence number to `wal.bounds` after the frame and before the response. The node refuses
a shorter log. That replaces the seal. The two writes cannot overlap, or a torn frame would look like damage. Restoring both files is
a restored disk, which no node can tell.

**Cost.** Two synced writes per commit in that mode. With three shards at 2,000 grants/s, in three alternating runs, the median wait went from
1.18–1.58 ms to 1.50–2.04 ms. The p99 (2.9 to 5.3 ms in both) did not differ beyond the noise.

**Tests.** `TestWALRepairsOrReportsZerosUpToItsEnd` copies the disk at the moment of each acknowledgement. It replaces the test that counted seals.
