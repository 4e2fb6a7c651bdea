# Auditing many pools

## Problem

An audit asked every shard about one pool, from the node that took the call. For 13,200 pools on 1,000 nodes that is
13 million requests, four fifths of them between sites. On separate machines, 400 pools took over 17 s on 1,000 nodes and
13,200 pools over 45 s on 200, so the largest runs ended without their check for leaked units.

## Options

| Design | Shard reads for 13,200 pools on 1,000 nodes | Verdict |
| --- | --- | --- |
| One pool per request | 13,200,000 | The previous design |
| Reuse the cached sums of the pool list | About 1,000 | Not built. They have no links, and a transfer that is credited twice keeps the sums balanced |
| Follow the links from the origin, and skip shards without any | Depends on the traffic | Not built. It would trust the links that it is meant to check, and miss units on an unlinked shard |
| One cursor per shard, merged by name | About 1,000, plus one per 1,000 records | Not built. The site would keep state between pages, and a pool's shards would be read seconds apart |
| Pages of 1,000 names, summed by one node of each site | 14,000, and 70 requests to sites | Chosen |

## How it works

A sum holds a pool's counters and, for each direction of a link, the units sent minus the units received. Sums of
disjoint sets of shards add, and the two ends of a settled link cancel. A site therefore returns a few numbers per pool,
however many shards it has, and the check of each link is as strict as before. The same code adds shards inside a site
and sites at the caller, and at both levels it reads again only the senders that a concurrent transfer left behind.
The audit of one pool is a page of one, with its shards' rows attached.

Three details were needed:

- **The summing node is the site's last, not its first.** The first shards are the brokers, which decide nearly all requests.
- **Copies of a request share one run.** A forwarded call is resent every 500 ms, so a slow site would otherwise start its page again and again.
- **If the summing node fails, the caller reads that site's shards itself.** Otherwise one failed shard would hide its whole site
  from the audit and from `pool export --partial`.

## Measured

13,200 pools after 5 s of `tiers-200` at a fifth of its rate, on 40 nodes that share six cores of one machine, with 30 to 150 ms
between sites. Three alternating runs, each of which passed the checks.

| Closing audit | Seconds |
| --- | --- |
| One pool per request, 1,000 at once | 12.0, 11.9, 8.8 |
| Pages through the sites, one at a time | 3.2, 3.0, 3.1 |

Of those 3.1 s, 2.7 are 18 round trips of 150 ms in sequence: four pages of names and 14 of audits. Pages are not pipelined,
because that wait limits the rate at which an audit competes with sales.

On separate machines ([the setups](earlier-measurements.md#figures-of-57ca07e)), with one run per figure:

| Audit | One pool per request | Through the sites |
| --- | --- | --- |
| 400 pools, 1,000 nodes | Over 17 s | 0.5 s |
| 13,200 pools, 200 nodes | Over 45 s | 3.7, 3.4 s |
| 13,200 pools, 1,000 nodes | Not measured | 3.7 to 4.5 s in five runs, and 4.0 to 4.8 s in ten audits during sales |

## The first version disturbed sales

I expected 14 reads per shard to go unnoticed. With audits repeated throughout `tiers-1000`, in two pairs of runs:

| | Ordinary p50, ms | Ordinary p99, ms | Elections | CPU per response, µs |
| --- | --- | --- | --- | --- |
| Without audits | 7.1, 7.1 | 26.1, 24.7 | 15, 4 | 1,348, 1,301 |
| With audits | 9.8, 9.6 | 43.5, 37.1 | 512, 387 | 1,508, 1,483 |

**Wrong guess: the summing node would be the problem.** It used 5% of a core, and the machines stayed 40% idle. Two other things showed.
A read commits an entry, so each page made all 200 shards of a site write at the same instant: 60 fsyncs on every machine, three times a second.
And idle shards, for which those reads were nearly the only samples, judged themselves slow: 182 of the 201 yields in the second run were theirs.

A site now reads one shard every 1.5 ms, over at most 300 ms. By calculation that makes the audit of 1,000 nodes take about 8 s.
These runs predate the change, so they do not show its gain.
