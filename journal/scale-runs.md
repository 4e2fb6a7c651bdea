# Runs on separate machines

[Another page](earlier-measurements.md#figures-of-57ca07e) has later figures and the hardware. This
page has the runs that went wrong up to commit `8ae7aad`, and [scale-steps.md](scale-steps.md) the later ones. A figure is from one run unless it says otherwise, and other commits landed
between some pairs, so small differences mean nothing.

## What the machines cost

The virtual machines send every packet through a user-space tunnel on their own cores. On a one-core node
at 433 HTTP requests/s, `escrowd` had 25% of the core, the tunnel 30%, and the disk's kernel threads 16%.
About 4,300 packets/s each way saturate such a node, so packets and fsyncs set the capacity, and JSON does not.

The tail follows the time that the hypervisor takes away. In one run at 10×, the mean time of a batch inside
a node was 2.7 ms on the best nodes (1 to 3% steal), 5.5 ms on the median one (7%), and 10 to 25 ms on the
worst 16 (10 to 51%). One node has 2.5% of its site's ids, so a single slow one decides the site's p99.

On one-core machines, the p99 of successive seconds alternated between about 25 and 90 ms, even in sites that
were far from saturated. I suspected the generator's scraping of `/metrics`, but a scrape costs 2 ms. An idle
machine showed the cause: every 2 s the tunnel sends 850 packets to its 211 peers, which takes about 50 ms of
the only core. That is 2.5% of the time, so no design can reach a p99 of 10 ms there.

## The Go client stopped the cluster

On 15 nodes at 1,000 attempts/s each, the first second had about 1,000 grants per site, and the next 50 had
almost none. The client freed a batch's slot after a fixed 0.5 ms, tuned on loopback. With a 3 ms round trip
it therefore sent every call alone. Each request in progress needs its own connection, so any delay caused
TLS handshakes, which caused more delay.

The slot timeout now tracks the median time to a batch's first line, and doubles while a node is silent
(27aa5d2). With that and the first limit on handshakes, 200 nodes answered all of 333,333 attempts/s.

## Plain HTTP collapsed in the hot site

When the hot show opens, its 40 nodes go from 100 to 433 requests/s each, close to what their cores carry.
Some attempts wait for rights, clients open connections, and the site did not recover while the load lasted.

| `onsale-200` for 20 s, 200 one-core nodes | Commit | Ordinary p99 | Ordinary attempts of the hot site with a 503 | Elections |
| --- | --- | --- | --- | --- |
| At most 250 handshakes/s per core | 615baab | 8,290 ms | 11% | 99 |
| The generator hedges only to silent nodes; the node sheds load; deferred appends (below) | 6db11b1 | 28,574 ms | 64% | 233 |
| 16 handshakes/s per core while 64 requests are in progress; no deferred appends | 925fd9e | 255 ms | 0.03% | 4 |

- **Wrong guess: 250 handshakes/s leave three quarters of a core.** That assumed 1 ms each, as on loopback.
  With its packets, one evidently costs several times that here.
- **Wrong guess: the generator's hedging kept the site down.** It did repeat every request that was slower
  than 250 ms, and no longer does. But the next run was worse: the nodes made no fsync at all for seconds,
  and recovered when the generator stopped running out of connections.
- The last row also has a cheaper event loop and paced broker messages. Their shares are unknown.

## Deferred appends: tried, not kept

A leader with a commit latency above 2 ms sent each batch at once only to the follower that was furthest
ahead, and to the other within 25 ms. Pacing was 8 ms without a burst.

| 10× through the Go client, 615baab | Peer messages per answer | fsyncs per answer | CPU per answer | Ordinary p50 |
| --- | --- | --- | --- | --- |
| As committed | 0.54 | 0.29 | 144 µs | 20.1 ms |
| Deferred appends, 8 ms pacing | 0.36 | 0.25 | 142 µs | 18.6 ms |

It saved a third of the messages and no CPU in the process, and it did not prevent the collapse above. A commit
then waits for one follower instead of the faster of two, which is the wrong trade where single machines
are slow. The generator lagged in both runs, so their tails cannot be compared.

## A cut made the client avoid its own site

From 9 s into a 60 s cut, ordinary grants waited for up to 5 s in every site, although no node was
saturated. By then the client had given up on each unreachable shard's own nodes, and sent all their bare ids
to its first endpoint. That node answered `home_unreachable`, so the client suspected it and moved to the
next, and local calls then avoided their leaders too.

Only a shard's own nodes are now suspected for that answer, and the endpoints take turns (5ec47a9). On the
same pinned servers, the ordinary p99 over the run fell from 324 to 43 ms, and the longest wait from 5.1 to
0.9 s. The one-core cut in the docs and the faster of the two pinned heals predate this fix.

## The generator

| Problem | Change | Gain |
| --- | --- | --- |
| One process at 43,000 attempts/s on a machine with up to 39% steal | Four processes per machine, divided by shard | p99 lag from 2,540 to 67 ms |
| Every client sends to every shard, so batches shrink as load processes are added | `--by-shard` | Not measured alone |
| During a cut, every undecidable attempt was retried each second; after 30 s that was over 15 times the workload, and one run was lost | Those retries are limited to twice the rate of attempts | The same run finished and passed |

## A false alarm

After a restart on empty disks, 61 shards halted with "every copy was lost". The script had wiped the machines
one by one under the same `cluster_id`, so new shards met old ones that remembered their incarnations. The guard
was right.

## Power loss

The asynchronous WAL write first met a power loss on 15 nodes (f03069e): one machine, then a whole site,
under load. Nothing acknowledged was lost. The loss of one of three saturated nodes stopped its site for 6 s,
through the same storm of handshakes.

The tool that cuts the power keeps `O_DIRECT` writes, so these runs cannot show a missing sync of the WAL.
[promise-check.md](promise-check.md) has a buffered build that can.

## The heal, and two failures at once

The first runs missed both time limits badly. These changes followed; [gateways.md](gateways.md),
[sold-out-cost.md](sold-out-cost.md) and [flush-pacing.md](flush-pacing.md) have their own figures.

| 200 one-core nodes, Go client | Longest attempt, with a pause and a power loss | Last `503`, from the start of the heal | Ordinary p99 of the run with the cut |
| --- | --- | --- | --- |
| Full mesh, 925fd9e | 6.6 s | 5.5 s | 3,162 ms |
| Gateways, fewer probes, cheaper leases | 1.3 s | 4.0 s | 401 ms |
| The client sends through its own site; more pacing in two of the three cuts | 1.7, 1.7 s | 3.5, 3.1, 3.0 s | 193, 172, 139 ms |
| Rebuilds pause between chunks | 3.1, 1.2, 0.83 s | Not run | Not run |

The heal command itself takes 1.4 to 1.8 s. The third row's longest waits came 15 s after each failure, when
three neighbours began to rebuild the failed node's replicas at full speed. The second row had missed that,
probably because its stores were smaller. The 3.1 s was far from both failures: one machine in another site was
silent for 300 ms at a time, and never for long enough to lose its shard.

Over plain HTTP, alternating on the same machines, the ordinary p99 was 610 and 262 ms before all these
changes, and 180 and 147 ms after them, the first without the new pacing.

## A paused site never came back

The promise check paused a whole site for 20 s. Afterwards its nodes were healthy, and answered almost nothing
for 220 s, until the clients gave up. The limit of 250 handshakes a second, which had cured the collapse above,
took connections from the kernel's backlog in order. That backlog holds 4,096, or 16 s of them, so each
client had timed out before its turn. The node now drains the backlog, serves the newest connection first,
and skips those whose client has left.

That fixed a client with a handshake timeout of 3 s, and not one with Go's default of 10 s.

| The second client, after the resume | Backlog answered after |
| --- | --- |
| Newest first | 24 s |
| Also pause when the accept loop's timer is late | Over 20 s |
| Also 16 handshakes/s while over 256 connections wait | Not within 85 s |
| Newest first, and close a connection that has waited 1 s | 8 s, and 13.8 s in the promise check |

**Wrong guess: the handshakes starved the node.** In the third row the nodes were over half idle, and the client cancelled
exactly as many requests as it got new connections. Its requests queued behind its dials, each left just before
its deadline, and cancelling one closes the connection. Failing the dials early empties that queue.
[connection-storms.md](connection-storms.md) has the listener that replaced this one.

## An audit that started too early

One run of plain HTTP at twice the rate failed with "pool=7: audit has allocated=36695, the history implies at least 36696". The
records show why. The audit started at 27.6 s, when its own host's parts had finished. Another host's part, delayed by the overload,
sent a release of one unit of that pool at 29 s, while the audits were still running. It was the only decrease of any pool's lower bound
after 27.6 s. The checker compares every audit with the history at the audit's start. The run is void. `bench merge` now
names this cause itself.

## Lost runs

- A script restarted all nodes before the old processes had released their directories. Five stayed down, and
  their shards stalled, as the restart rule requires. The load ran for 6 minutes against missing pools.
- Three runs missed their start time, because copying files and drawing the workload took longer than allowed.
- Two runs with a paused node were stopped before their audits had finished.

## Open problems

- **Plain HTTP on one-core machines** has a p99 of 118 to 141 ms, and 1.4 s at twice the rate.
- **Ten times the rate** has twice the floor's p50: see `journal/flush-pacing.md`.
- **Runs without a fault have 4 to 52 elections** on 200 nodes. How many are transfers away from slow machines was not traced.
- **The stall at a heal and the sell-out on 1,000 nodes** (1.0 to 2.0 s) were attributed to connections that waiting calls held.
  Streams remove those connections, but neither run has been repeated with them.
- **A call sent within 5 ms of a node's resume can wait for the 500 ms resend.** It showed in three of three runs of
  `onsale-15-faults` after a change to the brokers, and in none of three before. That was chance: in five more pairs it came
  three times without the change and once with it. Which packet is lost was not traced.
- **Not measured:** `GOMAXPROCS=2` on one core, 1,000 nodes without `--by-shard` or with faults, hundreds of
  sold-out shows outside the simulator, and the rate at which 200 pinned nodes saturate.
