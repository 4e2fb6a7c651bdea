# A node with an outdated configuration gave final responses from it

**Found by** a model that tested growth and node maintenance on real processes.

**Symptom.** A spare missed the file of an added site. With that site down, its status was healthy, `finalize-upgrade` succeeded without the site, and the repeat of a remotely durable grant got `400`.

**Cause.** Those paths read only the node's own file, although its peers' packets had shown a newer map.

**Fix.** A node that knows of a newer map responds with `503` to the status, the finalization, a remotely durable call that its file makes impossible, and an unknown site in a feed, a vouch or `site_weights`.
Each node's report now has its known map version and the length of its node lists, so a finalization also stops for a spare or a site that only a peer lists.

**Cost.** Two appended fields in a report.

**Test.** `TestOutdatedNodeGivesNoFinalResponseFromItsConfiguration`, `TestFinalizationIsRefusedIfAPeerKnowsOfMoreNodes`, `TestOutdatedNodeRefusesNoRemotelyDurableRepeat`.

## A node that had heard no peer

**Symptom.** A spare restarted on the old file behind a cut, and gave `400` to the same repeat. It also did so without a cut, if its whole site had restarted while the added one was down.

**Cause.** The absence of news counted as proof that the file was current. Packets carry only the serving version, which no node stores.

**Fix.** A node refuses an unlisted site or shard, or remote durability, only while it leads a serving shard or is in contact with one. A leader's notice has its committed version.
A malformed id is still refused at once, and so is a vouch, which is for nodes without a serving shard.

**Cost.** One appended field in a notice. Such a request gets `503` instead of `400` at a starting or cut-off node, and at a spare whose followed shard is stopped. A leader of the previous release reports no version.

**Test.** `TestOutdatedSpareRefusesNoRepeatOfAGrant`, `TestSpareGivesAFinalRefusalOnlyWhileAShardResponds`, `TestNodeWithoutContactRefusesNoUnlistedSite`.

**Review of the unconfirmed map.** A model sent unknown sites, unknown shards and, in a cluster of one site, remote durability to every real node, spares and an added one among them.
Each gave `400` after every step of a rolling upgrade and its rollback, beside a dead node, after a pause of two nodes, and after a drain. It did not repeat the outdated spare on real processes.
