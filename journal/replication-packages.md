# Separating Raft and recovery from the replica

## Problem

Package `shard` had 8464 hand-written lines. Its `replica` had 182 methods, and 18 files imported the Raft library. The rules of recovery were mixed with
sends and disk writes, so only a simulated site could test them. Commit `57ca07e` had a first split, which [the merge omitted](merge-of-the-features.md#omitted).

## Choice

| Part | Options | Chosen |
| --- | --- | --- |
| The adapter's output | Return a batch, as `Ready` does; callbacks | Callbacks. A save must precede the messages that wait for it, and a caller cannot forget to drain them. |
| Recovery's input | Copy the replica's facts into each call; a read-only interface | The interface. A decision also reads the node's other replicas. |
| Membership changes | The library's type; our own | Our own, so that recovery does not import the library. A property test compares the two configurations. |
| Recovery's code | Port the later fixes into the first split; move today's functions | Move them, by a script, so that no fix can be lost. `group` and `raftnode` come from the first split. |

`shard` now has 7075 lines and `recovery` 1013. `replica` keeps 125 methods. The linter lets only `raftnode` import the library.

Unlike in the first split, the fields of `recovery.State` are exported, and `shard` still makes the transitions: it records responses, compares histories,
marks disks and serves as a witness. The only value that a decision writes is the deadline of its wait for witnesses.

## Evidence that behavior is unchanged

The simulator's trace hashes of seeds 100 to 141, three of each variant, were identical before and after. The comparison omitted each trace's first line, which prints addresses.
