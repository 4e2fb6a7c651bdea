# Repairing a compacted record log

## Problem

Quarantine and repair were built for one file per replica, and [compaction](compaction.md) for a tree without them. Together they had three faults:

- Opening a store deleted every unknown `shard-N.records.*`, which included the quarantined files, and so [possibly every copy](bug-repair-deletes-every-copy.md).
  A store now owns only the names that it can create.
- A repaired log was installed by one rename. It now has many files, so an empty `.renaming` file marks the interval, and a start completes it.
- The runbook copied a damaged block from a peer's file with `dd`. Each replica ends a segment when it begins to compact, so after the first deletion their files
  differ in names and alignment. Three real nodes had two different layouts after seven deletions.

## Options for the last

Only the third was built.

| Option | Why not |
| --- | --- |
| End segments at a log entry | Compacted files would still differ, and so would those of a replica that has fetched a snapshot |
| Take a peer's whole log | The procedure is for the case in which every copy is damaged |
| **Combine the copies by record** | |

The operator only copies a peer's files into the directory. The node reads each file up to its next damage, and appends through the checks of a snapshot chunk.
To continue after damage, it searches that file for the output's last checksum, followed by a record that continues it. If the output ends inside one of that file's gaps,
the checksum of the last digest serves instead. The checkpoint's checksum then verifies the whole result. A log that an operator supplies as `.repaired` is still accepted.

## Evidence, and a wrong guess

Three real nodes with different damage in a compacted segment each restored their replica, and replayed 1,000 of 1,000 grants.

We expected two repaired voters to be enough, as the runbook said. In 1 of 400 simulated seeds the shard stayed halted: the last commit was on the first and the third node.
The second heard of it from the halted third before the first responded, and marked its own disk as old. Repairing the third resumes the shard, and the runbook now says so.
