# Failures after the recovery and the placement of rights were joined

**Stalls after a heal.** The first guess was that off-site copies used up the probe budget. In fact a new shard had one log, one lost disk and one
founder that had never received an entry, and the vouch refuses one log beside two empty disks. No node can tell that from two wiped disks
beside a lagging voter, so the refusal stays and is a known issue. Seeds with that fault still fail the progress check, since the simulated operator
does not run a recovery there. During an outage, the simulator now requires the refusal instead of a commit.

**Fallback brokers.** With three of a site's six shards down, a broker tried each suspected fallback until it was unreachable, and the request
timed out after 1.5 s. Once the primary is unreachable, it now skips the suspected ones.

**Order of imported releases.** A partial release without a response was imported after the full release that had followed it, and so was dropped.
Its repeat got `release_exceeds_grant`. The full release's response shows that units had gone before, so the partial one is now imported first.
