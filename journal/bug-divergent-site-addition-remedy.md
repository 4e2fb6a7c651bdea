# The remedy for a site that was added to an outdated file failed

**Found by** a model that tested growth and node maintenance on real processes.

**Symptom.** After `site add` was repeated on the current file, the site's nodes exited with "the data directory belongs to".

**Cause.** A directory's identity has the shard counts of the earlier sites, and is saved at the first start.

**Fix.** A node also accepts the identity that it would have had if its site had been added before some of the other sites' added shards. Those change no id's home.

**Rejected.** Changing the stored text, which the previous release compares after a rollback.

**Cost.** None measured. If the outdated file lacked a whole site, the nodes have other ids, and their directories must be emptied.

**Test.** `TestSiteThatWasAddedToAnOutdatedFileStartsOnTheCurrentOne`.
