# A command's new id moved to the site of its next URL

**Found by** a model that reviewed [an earlier fix](bug-first-id-names-stopped-shard.md). A test with scripted nodes reproduced it.

**Symptom.** With `--url` for `fra-0` and `iad-0`, and only `fra-0` down, `grant create` made an id in `iad`. A later split would cut that order off from its seller.

**Cause.** A command takes its id from the node that responds, and a node names its own site.

**Fix.** If that is not the site of the first URL, the command reads eight random ids of that site at once, and uses the first whose shard responds. After 2 s, or half of the remaining
`--timeout`, it keeps the node's id. Ids of releases, extensions, opens and closes have no home, so they are now random text, and need no call.

**Rejected.** Asking another node of the first site for an id does not show that its shard serves. Never leaving the site would fail every command while that site is down.

**Limit.** The site of a failed URL is known only if the URL is a node's own address.

**Test.** `TestNewIDLeavesTheSiteOfAFailedURLOnlyIfThatSiteHasStopped` fails without the fix.

**Review (model-labelled).** The test fails if the command keeps the node's id.
