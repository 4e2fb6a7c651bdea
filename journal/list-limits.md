# Limits on filtered lists

## Problem

One line of work ran one scan of all pools at a time (`bug-polled-list-never-recovers.md`). The other added filters and pages (`pool-listing.md`), with four
overlapping scans per filter and no limit on filters. Merged as they were, each distinct cursor would have started its own scans.

## Decision

| Resource, per node | Limit | Beyond it |
| --- | --- | --- |
| Scans of one range | 1. Its callers share the encoded response | Callers wait |
| Scans of all ranges | 64 in the view, and 64 in the aggregator | After 1 s, `503` from a view, and an incomplete list from an aggregator |
| Scans that continue past 4,000 pools | 4 | After 1 s, `503` |
| Lists by name | 64 of 1,000 names, or about 1,000 of one | After 1 s, `503` |
| Cached lists | 320,000 rows in each cache | Eviction |

A single small limit was rejected on paper: a prefix does not show its size in advance, and four scans at 150 ms each serve only 27 storefront pages a second.
A single large one would hold 64 lists of 100,000 pools. An aggregator does not refuse with an error, because the view would then load the next candidate too.

An unfinished scan still returns an empty page whose cursor continues the wait. The page size must not double then, or the request names a new range and starts
a second scan (`TestSlowScanOfAFilteredPageIsNotRestarted`). Audit pages now merge their names with the list's code, without its caches.

**Tests.** `overload_test.go` in `poolview`. Each limit's test failed with that limit removed. The limits are estimates, and were not tuned under load.
