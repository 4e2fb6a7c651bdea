# Separating Raft and recovery from the replica

The code of this split is only in `57ca07e`: [the merge omitted it](merge-of-the-features.md#omitted).

Commit `57ca07e` holds this split. The tree has one package, `shard`, because many recovery fixes were made to it meanwhile, and moving them risked losing one.

## Problem

One type had 114 methods, 17 files imported the Raft library, and five call sites rebuilt its `RawNode`. The rules of recovery were mixed with
sends and disk writes, so only a simulated site could test them.

## Choice

| Part | Options | Chosen |
| --- | --- | --- |
| The adapter's output | Return a batch, as `Ready` does; callbacks | Callbacks. A save must precede the messages that wait for it, and a caller cannot forget to drain them. |
| Recovery's input | Copy the replica's facts into each call; a read-only interface | The interface. Comparing two histories needs the checksum of an arbitrary prefix. |
| Membership changes | The library's type; our own | Our own, so that recovery does not import the library. A property test compares the two configurations. |

`replica` keeps 43 methods, which connect the parts. Elections, polls, downloads and watermarks have their own types, but each still holds a pointer to its
replica: only the package boundaries are enforced.

## Evidence that behavior is unchanged

The simulator's traces of seeds 1 to 30 were identical before and after the packages were split, apart from printed addresses. That needed every random
draw to stay in its order. The timeouts moved into one struct afterwards.
