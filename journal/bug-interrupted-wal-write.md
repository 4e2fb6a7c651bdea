# A node exited after an interrupted WAL write

**Found by** a model that tested storage on a FUSE file system.

**Symptom.** `flush the WAL: ... interrupted system call`, within 522 grants, although nobody sent a signal.

**Cause.** The Go runtime sends SIGURG to a thread that has been in a raw system call for 10 ms. The kernel restarts no asynchronous write,
and delivers `-EINTR` as its completion. Every negative result counted as a disk failure.

**Fix.** `EINTR` and `EAGAIN` repeat the write as a blocking one, like a short write. It has no cost otherwise.

**Test.** `TestInterruptedWriteIsRepeated`. The FUSE case then ran 4,465 grants without an exit.
