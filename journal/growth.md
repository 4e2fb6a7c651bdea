# Adding shards and sites

## Problem

The layout was arithmetic over a fixed list of sites and shard counts. Three servers that were added before an on-sale decided nothing, and a
sixth region was refused. The file reaches nodes at different times, and a node can restart on an old one, so the file alone cannot say which shards exist.

## Who must know of a new shard

Conservation and `sold_out` need nothing: an unknown shard has a count of at least 0. Deletions, closes and complete reads need the full list.

| Option | Result |
| --- | --- |
| Each node uses its file | Rejected. A node with an old file reports a complete audit without the new shard (`bug_reader_trusts_its_file`). One with the new file fails deletions and exports until the shard is created. |
| A second edit of the file that activates the shard | Rejected. It has the same flaw, and the window lasts as long as the operator takes. |
| A consensus group for the map | Rejected. Nothing else spans sites, and readers would still have to ask it. |
| Every earlier shard is a registrar of the new one | Chosen. Registration already made a new shard wait for replicated records. Each registrar now also saves one number. |

Reports carry that number, so a reader learns of a shard from the shards that it reads anyway, and reads again. A shard that is only listed delays nothing.
The price is that growth waits during a cut, and is impossible after a [lost site](lost-site.md).

New ids need a later signal, because a shard that half the cluster has recorded does not serve yet. Probing each added shard from each node would cost
nodes × shards queries at every restart. One number in each packet costs a byte, and only progress depends on it.

A shard keeps the witnesses of the sites that existed with it. Selecting them again would change the quorums under records that are already saved, and
would make a cluster of one site depend on a second one that has not started.

That left the first site of such a cluster without any remote record. Seed 203139 restored it after a reboot, and it served on the old disk beside three added sites. Its shards now also report to three nodes of the added sites.
Those can contradict a disk but confirm none, so no quorum changes, and a poll waits for them for at most a second. During a cut the restore is still [undetectable](bug-undetectable-losses.md), as it is without those sites.
`TestAddedSiteRevealsARestoreOfTheFirstSite` fails under `added_site_gets_no_reports`.

## Wrong guesses

- **A new shard needs nothing for deleted pools.** It has no tombstone, and a bound from the origin let it respond `sold_out` for a pool that was gone.
  A shard now responds to such a request with its tombstone.
- **That response is harmless.** At the origin it cleared the flag of a deletion in progress, which then succeeded while one shard lacked the tombstone. One of 1,500 seeds
  showed it only as a stuck release, because the checker looked only at shards with free units. It now fails on any shard that has the pool.
- **`cluster bootstrap` at a new node uses that node's file.** After one refused connection the client moved to an older node, which had not reloaded
  and reported success. The first benchmark showed three idle nodes, and a ratio of 0.83 to 1.06. The response now carries the map version.
- **Equal version numbers mean equal maps.** A reload rejects an addition to an outdated copy of the file, but a restart accepted it. Both additions then served,
  and a deletion succeeded without the first. Registration now compares hashes. Halting each shard whose file contradicts its committed hash was rejected:
  if two shards committed different maps, no file would let both serve. So one shard decides, and it only withholds its confirmation.
- **Followers go to the nodes with the fewest replicas.** The last nodes of a doubled site then had four. New nodes now form a ring of their own.
- **Only known shards are probed.** A ledger names shards that an old file lacks, and the prober indexed their site. One of 1,500 seeds panicked.

## Measurements

`benchmarks/growth`, on an otherwise idle AMD EPYC virtual machine with 32 CPUs. Each node has one CPU, all six share one disk, and four running clients use TLS.

| First rate taken after | Storage | Load | 3 shards | 6 shards | Ratio |
| --- | --- | --- | --- | --- | --- |
| 2 s, on adjacent CPUs | Disk | 1 pool, 16,384 calls | 258,000/s | 573,000/s | 2.22; one node was half idle at first |
| | Disk | 1 pool, 8,192 calls | 397,000/s | 580,000/s | 1.46 |
| | Disk | 400 pools, 16,384 calls | 399,000/s | 574,000/s | 1.44 |
| | tmpfs | 1 pool, 16,384 calls | 551,000/s | 842,000/s | 1.53 |
| | tmpfs | 1 pool, 8,192 calls | 563,000/s | 908,000/s | 1.61 |
| | tmpfs | 400 pools, 16,384 calls | 464,000/s | 735,000/s | 1.58 |
| 15 s, on every second CPU | Disk | 1 pool, 8,192 calls | 305,000/s | 512,000/s | 1.68 |
| | tmpfs, three runs | 1 pool, 8,192 calls | 499,000 to 529,000/s | 584,000 to 759,000/s | 1.14, 1.37, 1.52 |

The target of 1.8 is missed. In the first six runs all six nodes ended as busy as the three had been, so the clients do spread the load, and each grant costs more CPU.

On a busy machine and without any growth, a grant's CPU rose from 6 to 8 µs over the first 20 s. A longer warm-up and a CPU between nodes should therefore have
closed the gap, and did not.

### A control for the machine

Two independent sites of three nodes, run at once on the same six CPUs, share nothing but the machine. These runs alternated, with tmpfs, 16,384 calls and 8 s per rate:

| Thousands of grants/s | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 3 shards | 554 | 550 | 557 |
| Doubled to 6 | 774 (1.40) | 804 (1.46) | 955 (1.71) |
| Two independent sites | 538; the host withheld half the CPU time | 1,003 (1.82) | 983 (1.76) |

So this machine allows about 1.8 with no coordination at all, and cannot show the target. The doubled site is 3 to 22% below the control's mean, which is unexplained.

| Hypothesis | Evidence |
| --- | --- |
| The driver is saturated | No. It used at most 10 of its 20 CPUs. |
| The load does not saturate six nodes | They were 88 to 96% busy, and three were 97% busy. |
| Batches are smaller | Profiles of one node before and after, on a busy machine in a run with a ratio of 1.79, differ by under 1% of the samples in every function. On a busy machine, 8,192 calls gave 2 to 10% less than 16,384 in four concurrent pairs. In two more pairs one site had a third of the rate, mostly on its first node, for an unknown reason. |
| Virtual CPUs share cores or caches | Likely, but `lscpu -e` shows no siblings in the guest. The driver's CPU per grant also rose, from 8.2–8.6 to 9.0–10.6 µs, and a quarter of a node's samples are in the record index. |

The control is taken after 15 s of load and the doubled rate after about 36 s, so larger indexes also remain a candidate. The next measurement needs separate machines.
