# Witnesses that were drained during an outage stalled the site

**Found by** the simulator, whose oracle was then changed to permit the stall.

**How it showed.** Two of three witnesses were drained while a site was down. It stalled with every node up, since their successors had no record.

**Cause.** Only a leader reported, and a drained node's record confirms nothing, because it may have been frozen for long.

**Fix.** A former witness passes its record to exactly one successor, which accepts it only if it has none. The record holds the site's selection of witnesses when the node was last
in it, so the duty survives a restart, and ends durably when the successor responds. The analysis proposed to keep it in memory, which misses a node that restarts with the new file.

The oracle permits the stall only if the drained node had no opportunity to pass the record on. `Heal` vouches only if a node is new, has lost writes or replaces such a witness.

**Cost.** A few bytes per record. A witness that is drained while it is down still stalls the site, until it starts.

**Tests.** `TestWitnessesThatAreDrainedDuringAnOutagePassTheirRecordsOn` fails under `witness_record_not_passed_on`. `TestDrainedWitnessPassesItsRecordOnOnlyOnce` checks the limit.

An undrain needed [a further rule](bug-outdated-witness-records.md).
