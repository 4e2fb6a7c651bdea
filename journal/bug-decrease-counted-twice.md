# An incomplete status counted a decrease twice, or not at all

**Found by** models that read the code. It was reproduced with real ledgers in a property test, not on real processes.

**Symptom.** A shard burns 10 of 600 units, learns of the limit 590 from a third shard, and loses the origin before the confirmation. Status and audit showed 580.
Conversely, a responding shard's unreported decrease was dropped whenever another shard had a newer version.

**Cause.** A version did not say which burns it included, so the responding shards had the same state whether 590 included this burn or another.

**Fix.** A version lists the burn total of each shard that it includes. A read subtracts only what a responding shard has burned beyond that. No decision uses the list.

| Option | Verdict |
| --- | --- |
| Ignore a version from a third shard | It trades the double count for an omission |
| One total of all burns, or one per site | Still ambiguous once a silent shard has burned |
| List only the burns whose confirmation is outstanding | Smaller, but a sum also holds older readings, whose burns a later version would no longer list |

**Cost.** A pool's row, each of its transfers and each reading grow by a few bytes per shard that has ever decreased its limit. The field changes the disk format and the peer protocol.
A version that an earlier format saved has no list, so a decrease that is unconfirmed during the upgrade can still count twice until the origin has responded once.

**Tests.** `TestKnownLimitCountsEachDecreaseOnce` in the ledger, and `TestIncompleteReadHasLastKnownLimit`.
