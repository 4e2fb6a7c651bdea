# The features that were not released

They have since been [merged](merge-of-the-features.md).

Commit `57ca07e` holds carts, sale windows, an event feed, compaction, cluster growth, rolling upgrades, a package split and speed changes, with their
journal entries. CI had refused them, and the last release takes only fixes, so the next commit restored the tree of `35de010`.

Its journal names these faults that the release also had. Each was fixed alone, or is a known issue; see the `bug-*.md` entries.

- A false halt at an ordinary restart, a second vouch after a run that only a peer remembered, and two waits for one stopped witness.
- A throttled snapshot that commits waited for, and a frozen file system that blocked the event loop.
- The proxy took a `503` as proof of a token's role. One Go client collapsed at twice the capacity.
- A list showed a new pool with a limit of 0, and did not finish with 100,000 pools.
- Repeated messages sustained an overload on saturated hosts. Leader queries ran out of budget when most shards had no quorum.

Its last promise check reported a false `sold_out` for an id that had first got `423 pool_closed`. That journal found the record correct once the interval starts
at the `423`, which was not saved: a delayed copy of the request would have been refused then. The copy was inferred, and not seen. The release has no `423`,
but it had the same kind of fault in its unsaved `404`, which is now saved.
