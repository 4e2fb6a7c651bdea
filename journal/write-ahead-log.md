# Write-ahead log

## Problem

Every answer waits for a flush on two machines. A raw 4 KiB write and `fdatasync` took 404 µs when it extended the file and 168 µs on pre-written blocks, because only the first commits the ext4 journal. The log must also tell a torn tail from corruption, and stay small when 200 nodes start on one disk.

## How a frame is written

`go test ./internal/storage/wal -run '^$' -bench WALFlush -cpu 2 -benchtime 20000x` flushes 1,000 bytes at a time through a goroutine executor. The machine was a 32-core EPYC VM with ext4 on a virtio disk, busy with other work (load average 10–110). The tables give three alternating runs, in µs.

| Mode | 1 writer, p50 | p99 | 15 processes, p50 | p99 |
| --- | --- | --- | --- | --- |
| `O_DIRECT`, `fdatasync` (chosen) | 160, 166, 137 | 347, 1075, 405 | 1057, 1047, 1129 | 3909, 4975, 4108 |
| `O_DIRECT`, `O_DSYNC` | 146, 154, 142 | 302, 466, 298 | 948, 1136, 1085 | 3468, 4737, 4818 |
| Page cache, `fdatasync` | 163, 147, 140 | 321, 362, 280 | 1261, 1264, 904 | 4956, 5275, 3921 |
| `O_DIRECT`, only 256 KiB pre-written | 157, 237, 114 | 447, 1810, 242 | | |

The 15-process columns are means over the processes, at 3,000 flushes each.

I expected `O_DSYNC` to win clearly, as it did on raw writes (139 against 168 µs with one writer, 33,000 against 25,000 a second with 200). Here the ranges overlap, and an earlier set of runs gave p50s of 163–169, 163–172 and 168–178 for the first three modes. The device has no FUA, so each mode is one write and one cache flush. The last row is inconclusive too: only one 1,000-byte frame in four extends the file. Pre-writing rests on the raw figures.

So these runs do not decide it. I chose `O_DIRECT` because the raw 200-writer figure favours it and because the log is never read while the node runs, so caching it only evicts outcomes. I kept `fdatasync` because the simulator can then crash between the two calls of the same code. `O_DSYNC` is worth measuring again on a quiet machine or a disk with FUA; the benchmark keeps all three modes.

Frames are not padded. A flush rewrites the used part of its first block unchanged, so a segment holds forty times more 100-byte flushes than with padding. That lost data on a torn block: [torn-blocks.md](torn-blocks.md) replaces it, the `fdatasync` above, and the rewrite during recovery below.

## Interference from the record store

The same benchmark, with 100 records put before each flush (about 40 MB/s). The other rows change `defaultWriteSize` and `maxBulkWriteSize`.

| Record store syncs every | Flush p50 | p99.9 | Process CPU, s |
| --- | --- | --- | --- |
| 128 KiB (chosen) | 170, 216, 162 | 728, 2024, 1943 | 5.3, 5.5, 4.9 |
| 1 MiB | 162, 171, 178 | 999, 3942, 4636 | 3.7, 3.9, 4.0 |
| 32 MiB | 151, 140, 165 | 2545, 2323, 2341 | 4.7, 5.3, 5.4 |

Small writes had the lowest p99.9 in each round and keep the buffers small. They cost about 0.7 µs more CPU per record than 1 MiB writes.

## Recovery

One frame is in flight at a time and frames are numbered, so a later frame's header proves that an earlier frame was durable. That one rule separates a torn tail from corruption, and also finds a missing segment. Two alternatives were rejected without being built:

- A seal frame at the end of each segment costs an extra sync at each rotation.
- Appending to the old segment after a restart lets a new frame of the same size revive the stale frames behind it. Each start uses a new segment instead.

The first version had two bugs, both found by reading it while writing the crash model:

- Two rotations in a row left an empty segment. Once that became the oldest, recovery reported corruption. `Rotate` now does nothing on an empty segment.
- Repair removed segments in any order. A crash could remove the damaged first segment and keep the later ones, which then looked like a whole log. Removal is now descending, with a directory sync each time.

After a failed `fdatasync`, Linux marks the pages clean. A restarted process can read a frame that is not on disk, and a new sync does nothing. Recovery therefore rewrites the last frame.

## Checking the tests

Each crash scenario must fail when `Sync` is a no-op, and asserts that. Five of six mutations failed the tests: undoing each of the two fixes above, syncing the last frame without rewriting it, and dropping the directory sync after a rename or removal or for a new record log. Dropping the segment number check in `decodeFrameHeader` passed, because the sequence number already rejects a recycled file's stale frames.
