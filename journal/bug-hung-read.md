# A read from a hung device blocks the event loop

**Found by** a model that audited the loop's I/O. **It is partly fixed:** [most reads have since left the loop](compaction.md#disk-reads). The rest of this entry describes the state before that.

**Cause.** A lookup of a known id, a snapshot chunk and a comparison of histories read the record log on the loop. A new id reads nothing, and a frozen file system still serves reads. So it takes
a device that neither completes nor fails a read, and a page that is not cached.

**Symptom.** On three real nodes, `strace` delayed the reads of a leader's record log by 30 s (one run):

| Call | Result |
| --- | --- |
| The replay that blocked the leader, sent to another node | `201` after 0.26 s |
| New grants for all three shards, at that other node | `201` at once |
| `/readyz` and `/metrics` at the blocked node | `503` after 1 s, and `200` after 2 s |
| A grant at the blocked node | No response within 8 s |

The node is thus a paused one whose probes work, and it was ready again once reads completed. By reading, tokens reload without the loop, and [SIGTERM has a timeout](bug-stop-never-ends.md).

**Options.** None was built.

| Option | Why not |
| --- | --- |
| Read off the loop | Every decision of the ledger assumes that a lookup returns within its turn. Each would have to be suspended and checked again, which risks deciding an id twice |
| Give up on a read after a timeout | A failed read stops the engine in the middle of a batch. A slow disk would then cause a reopen, which reads every file |
| Refuse sales while the loop is blocked | The shipped nginx repeats a sale that waits at a silent node, but passes a `503` on. Its callers would lose |

**Test.** `TestKnownBugEventLoopReadsTheRecordLog` is expected to fail. `TestNodeWithoutItsLoopRespondsTruthfully` covers the probes.
