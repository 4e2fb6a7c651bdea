# A node with an outdated configuration gave final responses from it

**Found by** a model that tested growth and node maintenance on real processes.

**Symptom.** A spare missed the file of an added site. With that site down, its status was healthy, `finalize-upgrade` succeeded without the site, and the repeat of a remotely durable grant got `400`.

**Cause.** Those paths read only the node's own file, although its peers' packets had shown a newer map.

**Fix.** A node that knows of a newer map responds with `503` to the status, the finalization, a remotely durable call that its file makes impossible, and an unknown site in a feed, a vouch or `site_weights`.
Each node's report now has its known map version and the length of its node lists, so a finalization also stops for a spare or a site that only a peer lists.

**Cost.** Two appended fields in a report. Until a restarted node leads a shard or gets a peer's packet, it still refuses an unknown site with `400`.

**Test.** `TestOutdatedNodeGivesNoFinalResponseFromItsConfiguration`, `TestFinalizationIsRefusedIfAPeerKnowsOfMoreNodes`, `TestOutdatedNodeRefusesNoRemotelyDurableRepeat`.
