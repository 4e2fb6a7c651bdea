# Workloads whose author did not know the placement policy

## Problem

Every workload of [the placement policy](placement.md) was written by someone who knew it. Its figures could thus reflect the choice of workloads.

## Method

A model that had read only the project's brief, the workload format and `onsale-15` wrote the four `holdout-*` files. It committed them before any run, and they have not changed since.

| Workload | Scenario | Target |
| --- | --- | --- |
| `holdout-arena-tour` | Five arenas of 14 sections, each with 65 to 85% of its buyers in one site. Holds, some with parking. One site is cut off for 30 s, and later one link | 99 |
| `holdout-local-venues` | 300 events of 300 to 6,000 seats, with 88% local buyers. The sites split three to two for 25 s | 99 |
| `holdout-regional-campaign` | A site's share of a stadium show rises from 8% to 28%, and to 70% once it is cut off | 80 |
| `holdout-home-match` | 28 blocks that sell in one site, which is cut off after 14 s | 85 |

## Results

Cells are the units granted during the cut, in percent of an ideal counter's, for seeds 1 to 3 or three runs. The real processes are of `1c12b4f3`, over plain HTTP, with their data in memory.
All four clusters shared 16 busy cores, and every run passed the checks.

| Workload | `ac715e8`, simulated | `1c12b4f3`, simulated | Real processes | Attempts with seats that got `503` there |
| --- | --- | --- | --- | --- |
| `holdout-arena-tour` | 91.4, 91.3, 91.6 | 99.9, 99.9, 100.0 | 99.8, 99.7, 99.7 | 3.9% |
| `holdout-local-venues` | 93.5, 93.5, 93.5 | 100.0, 100.0, 99.9 | 100.0, 99.9, 99.9 | 0.03% |
| `holdout-regional-campaign` | 85.4, 84.8, 85.2 | **78.7, 79.4, 79.3** | **78.9, 78.8**, 80.1 | 20 to 22% |
| `holdout-home-match` | 14.3, 14.3, 14.3 | 99.1, 99.0, 99.1 | 98.5, 98.7, 98.4 | 1.6 to 2.0% |

The `bench` of `ac715e8` can neither read these files nor report a cut's sales, so its simulator got today's workload package and cuts. That release has no carts: it granted a cart's
seats alone, and was credited with the add-on.

## The miss

`holdout-regional-campaign` misses by about one point, and is six points worse than the release. The site's share is 28% for only the last 8 s before the cut, so its mean since the start is about 12%.
The policy divides the free seats by that mean. The release left them where they began, in equal shares less each site's sales. This is the trade-off that the policy chose: a long memory serves regional demand.

## What the measure hides

It counts all sites and pools. In that workload, 62% of the attempts during the cut are on other shows, which never run out. The cut-off site's buyers of the stadium show make about 7,200 attempts,
and about 6,000 attempts with seats got `503`. So "79%" means that about five in six of those buyers got a `503`.

`holdout-home-match` does not exhaust its seats before the heal. Its 98% therefore shows that the site had enough, and not which share of the unsold seats it had; `single-site-cut` shows that.
