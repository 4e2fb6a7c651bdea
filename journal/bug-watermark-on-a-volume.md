# A watermark on the data volume proved a restored disk

**Found by** a model that reproduced the documented losses on real processes.

**Symptom.** With `--watermark-dir` on the data volume, the rollback of one volume without a reboot, beside a lagging voter, lost an acknowledged grant. One old disk is an ordinary fault.

**Cause.** Outside a tmpfs a watermark was valid under the same boot id. The snapshot restored it together with the disk, so the two matched.

**Fix.** Outside a tmpfs it proves nothing. It still shows that a disk is behind it.

| Rejected | Why |
| --- | --- |
| Refusing to start | The release documents such a directory, so a rolling upgrade would stop at its first node |
| Zeroing it | That discards evidence: a restore of the data alone would become unnoticed |
| Distrusting only the data's own file system | Two volumes can be rolled back together |

**Cost.** With such a directory every restart counts as a reboot, so it needs both other voters. The default is unaffected. The promise check had its watermarks on disk, and now has them in a tmpfs.

**Not covered.** A machine that resumes from a memory snapshot restores its tmpfs, and the running process with it. No attempt was made to watch for a new generation id of a virtual machine, because none could be tested.

**Tests.** `TestWatermarkOnARestoredVolumeProvesNothing` and `TestRestorableWatermarkStillRevealsAnOldDisk`.
