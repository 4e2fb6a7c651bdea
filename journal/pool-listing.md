# Filters and pages of the pool list

## Problem

A storefront's page of 50 shows took 200 requests, or the list of every pool. Listing 100,000 pools had taken 17 to 26 s, 60 times as long
as 10,000. A first repair served the later pages of a site from the first page's scan. That made a page as old as its reader was slow,
and a reader who paused for 2 s caused a new scan of everything.

## Options

| Option | Result |
| --- | --- |
| Filter the cached list | Rejected on paper. Any page costs a whole scan, and cannot be both cheap and under 1 s old. |
| Ask every shard for `limit` rows | Rejected on paper. Small pools live only at their brokers, so 40 brokers return 40 pages for one. |
| Merge sorted pages, with the range sent to the shards | Chosen. Each source starts with its expected share of the limit, which doubles per round. Scans are shared by range. |
| Named pools through that merge | Rejected on paper: a round trip per poll and per set of names. They use the status caches instead. |

Sites are read at different instants, so a new pool could be listed as complete with a limit of 0. It is now omitted until the reading
of its origin's site has it. The URL of 200 UUIDs has 8.4 KB, so the header limit rose from 8 to 16 KiB.

## Measured

`curl` against `escrowd dev --sites 3`, 80 ms apart, on a shared 32-core machine at a load average near 20.

| Request | 10,000 pools | 100,000 pools |
| --- | --- | --- |
| The whole list | 338, 336, 329 ms | 3.20, 3.10, 3.00 s, of which 2 s are 25 round trips |
| `limit=10000` | 351, 354, 334 ms | 346, 367, 334 ms |
| `limit=50` with a prefix | 87, 88, 87 ms | 95, 87, 86 ms |
| 200 names, 300 polls | Not measured | p50 1.2 ms, p99 2.4 ms; the slowest, one round trip, 87 ms |
