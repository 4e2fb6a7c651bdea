# Audit of suspected defects

A model read `35de010` for further instances of each known bug's mistake. After the fixes, another model compared every item with the code. The linked files name the tests.

| Suspected defect | Today |
| --- | --- |
| One bad checksum deletes a checkpoint and its record log; a damaged WAL frame deletes all later segments | [Fixed](bug-repair-deletes-every-copy.md): the files are quarantined |
| A decode error under a valid checksum counts as damage | [Fixed](bug-repair-deletes-every-copy.md): it stops the start |
| A vouch ignores a missing checkpoint, a missing first segment, a disk behind its watermark, and damage before a reopen | [Fixed](bug-damaged-disks-counted-as-logs.md): `checkVouch` reads durable marks |
| A wiped or rebuilt replica counts witnesses that have no record | Dismissed. It starts that way, but its poll needs a quorum of voters with logs, and each of their envelopes ends that state. Seven tests fail without that step, among them `TestOneSiteOnOldDisksWithAWipedWitnessSellsNothing` |
| "Another incarnation has served" lasts one term | [Fixed](bug-contrary-pin-lasted-one-term.md) |
| A restart clears `diverged` | [Dismissed](bug-dropped-proposal.md#dismissed-a-restart-clears-diverged): no loss in 72 runs |
| A checkpoint's record checksum is never compared; two callers of `GetChecksum` trust stored bytes | [Fixed](bug-false-divergence.md) |
| Nothing checks the WAL's first segment | [Fixed](bug-missing-files.md): it is compared with `wal.bounds` |
| `EIO` is not damage | [Fixed](bug-unreadable-sector.md) |
| A stale WAL record replaces the term, the vote and the sequence number | [Fixed](bug-stale-wal-records.md): a gap starts a new epoch |
| A handoff's id repeats with its term | [Fixed](bug-reused-handoff-id.md) |
| A survey reads the engine off the loop; a stopped loop gives a zero status; a reopen forgets a shutdown; probes wait without a timeout | [Fixed](bug-status-without-event-loop.md) |
| The client masks only some revocable codes, and neither a TLS error on a retry nor a repeated vouch | [Fixed](bug-definite-error-after-undecided-attempt.md) in `retry`. The last two take the same branch (`TestRefusalOfARepeatedVouchIsUnknown`) |
| `node` and `cert` commands edit files without a lock | [Fixed](bug-concurrent-file-edits.md) |
| Log calls block the loop, a peer's mutex, a reload, a pool change or a shutdown | [Fixed](bug-blocked-log.md) in the writer |
| A retired replica waits on the loop for a mutex that is held across fsyncs | [Fixed](bug-frozen-file-system.md). [Reads of the record log](bug-hung-read.md) remain on the loop |
| An unprobed shard counts as reachable, for handoffs, new rights and readiness | Fixed for [the first two](bug-handoff-to-stopped-shard.md) and for [readiness](bug-readiness.md) |
| Later pages of a list share a scan that is never invalidated | [Fixed](bug-polled-list-never-recovers.md): each cursor holds its first request's time |
| A new pool's status has `limit: 0` | [Fixed](bug-list-shows-limit-zero.md): without its origin it is incomplete |
| The proxy's shutdown can precede its `Serve`; SIGTERM waits for a hung disk | [Fixed](bug-stop-never-ends.md) |
| A prefetch can exceed the free units | [Fixed](bug-refill-rounding-panic.md) in `transferUnits` |
| Three panics are reachable | Fixed with the prefetch, the stale record and the survey above |
| No HTTP handler recovers from a panic | [Dismissed](bug-status-without-event-loop.md): a handler may be running the engine |
| Audits, exports and unforced deletions have no limit | [Fixed](bug-unbounded-reads.md) |
| An aggregator starts a goroutine per request | [Dismissed](bug-unbounded-reads.md): its callers are bounded, and each request has a timeout |
| Refreshes and scans overlap | [Fixed](bug-polled-list-never-recovers.md) |
| Each write that gets `404` adds a permanent record | [Dismissed](bug-record-log-growth.md): it is needed, and costs as much as a grant |
| A dropped proposal is acknowledged | [Fixed](bug-dropped-proposal.md) |

## Crashes, hangs and stalls

Each reported one was checked for a journal file and a test, and each test that the journal names for its existence. [The record log's growth](bug-record-log-growth.md) had neither, and one test's name was out of date.
[Two overloads](bug-blocked-pools-hold-connections.md#two-overloads-that-needed-no-change) and [three delays](bug-relaxed-escrow-tests.md) were examined and left, and have no test of their own.

Their 25 scripts for real processes were run again, and 20 passed:

| The others | Result |
| --- | --- |
| A reboot while a voter is down; two reboots during a cut | [Still stall](bug-necessary-stalls.md) |
| The only follower needs a snapshot | [Still stalls](bug-only-follower-needs-snapshot.md), for 6 s |
| A second failure during a joint membership | No verdict: the script missed the [shorter window](bug-necessary-stalls.md) |
| Stale WAL records | No verdict, since its follower needed no snapshot. It [passes with a longer pause](bug-stale-wal-records.md) |
