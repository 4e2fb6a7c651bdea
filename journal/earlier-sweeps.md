# Simulator sweeps of earlier commits

These results were in docs/testing.md, which describes only the present. The stalls of new seeds [have since been fixed](bug-stalls-of-new-seeds.md).

## Seeds

At commit `5e9fa35`, 4,997 of the seeds 20,000 to 24,999 pass. One failure was an early expiry, and one [a fault of the oracle](two-stalled-seeds.md); both are fixed.
Seed 24771 waits for a snapshot. Since a vouch counts no empty disk, about one new seed in 200 misses a time limit in a [known stall](../docs/known-issues.md#stopped-shards).

These long runs are of earlier releases.
At commit `c26f9df`, 5,000 fault sequences of depth 10 pass on layout `3,3,3`, and so do all 30,085 of depth 3 on layout `4`.
At `f505bb1`, all 42,383 pass on layout `3,3`. A few [need a vouch for the other site](bug-stalls-at-depth-three.md#the-remedy-outdated-current-records).
At `76af8a2`, 9,999 of the seeds 6,000,000 to 6,009,999 pass. Seed 6004746 [stalls after drains](bug-drained-local-records.md); the oracle permits some other such stalls.

The table shows what the seeds cover. It is from 10,000 of them at commit `6e80f8a`, which took 10 min on a shared 32-core machine.

| Over 10,000 seeds | Count |
| --- | --- |
| Grants and other successful calls | 17,852,644 |
| `sold_out` answers | 5,090,807 |
| Transfers | 3,458,153 |
| Releases matched; invalidating; handed off | 581,065; 469,271; 1,437,528 |
| Histories that Porcupine accepted; that it left unknown | 1,449; 500 |
| Cuts; pauses; kills; power losses | 336,097; 44,476; 44,174; 152,418 |
| Disks rolled back; wiped; corrupted; hung | 25,718; 11,232; 3,100; 20,223 |
| Drains; undrains; removals; accepted vouches | 38,882; 8,912; 685; 13,440 |
| Moves to a new machine; returns of former voters; restored sites | 13,791; 6,879; 1,000 |
| Elections; snapshots installed | 387,361; 71,392 |
| With nodes left down: shards that had to commit; requests for all reachable units | 20,017; 9,100 |

## Fault sequences

These runs of depth 10 found no violation. A remedy may end with a vouch only if a voter was lagging or had lost its disk before the disaster.

| Layout | Random sequences | Permitted stalls | Permitted losses | Remedies with a vouch |
| --- | --- | --- | --- | --- |
| `4` | 400 | 43 | 35 | 6 |
| `3,3` | 400 | 42 | 2 | 15 |
| `3,3,3` | 400 | 32 | 0 | 9 |
