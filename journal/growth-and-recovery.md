# Growth beside disk marks and witness watermarks

Growth was written before disk marks, witness watermarks and the check of a watermark file's birth time. Those assumed a fixed set of shards.

## Watermark files

| Option | Result |
| --- | --- |
| Enlarge both files, as growth had done with the first | The birth time moves, so a restored copy from before the upgrade passes as current |
| Keep the witness slots in shard order | An added shard shifts every later site's slots, and a record takes another shard's commit point |
| One more file for all additions | It needs a limit on the shards of added sites, and every node allocates it |
| **One file per site and kind of addition, opened when the configuration first needs it** | No file is resized and no slot moves. A grown site costs each node 32 KiB, and its own nodes twice that |

`TestEachShardHasItsOwnWitnessWatermarkSlot` checks random sequences of additions.

## A shard that is added while a voter is down

A start took a missing checkpoint of an initial voter for damage, if the WAL had any record. A damaged disk may have known of a commit, so the shard could never be created.
That inference now applies only to the shards that a site began with (`TestShardThatIsAddedWhileAVoterIsDownIsNoDamage`).
An added replica that loses both its checkpoint and its record log counts as empty, which confirms nothing either.

## Replacements

Growth rotated all leaders by the shard's index, but a poll rotates only the initial nodes, and asks eight. An added shard could thus move to a node that no poll asks,
which is [how a watermark was once ignored](bug-promoted-spare-watermark.md). The two kinds now rotate separately, and a poll asks the whole site (`TestPollAsksEveryReplacementNode`).
