# Schedules and scoped tokens

## Problem

In a model-run trial of a seated tour, a fan-club presale got `423` from the sections that opened later, a postponed sale could not be
rescheduled, and none could end on time. A partner's token could release any order and export every id.

## Schedules

| Option | Result |
| --- | --- |
| A timer that sends `open` and `close` calls | Rejected without building it: a site that is cut off at that time would never open |
| A second replicated value beside the open and close calls | Rejected: it needs its own order against those calls |
| One more kind of call in the pool's sale | Chosen. Stamps, merges, repeats and `pending_sites` are those of [a close](../spec/opening.md), and so is the model |

A floor used to carry one time, "closed until". Windows and channels do not fit that, so it now carries the call in force. The only new
mechanism is one deadline per pool with waiters, which rejects them when their window ends.

An import creates a scheduled pool with an `opens_at` in the year 9999, because its schedule is a second call. Otherwise the pool would be on sale
between the two, or for good after an interruption.

## Scoped tokens

The node that receives a call checks the pools, the channel and the id that the call names. Only an id's home knows which pools and channel its grant has,
so the scope travels with the request. Routes and operations that the check does not name are forbidden.

The first version also compared each request's fields with a list by reflection, so that a future field would be forbidden too. That cost reflection on every
call, and gave users a `403` for a developer's omission. A test now fails instead.

The first test on real nodes and a proxy found two faults:

- A deletion does not pass the check of parsed requests, so an admin token with an id prefix could delete other sellers' ids with their pool.
- The proxy took a batch of only `403` items for a revoked token, and responded `403` as a whole, unlike a node.

The id prefix first reached only the proxy, in a header, so `NewID` of the Go client made forbidden ids. It is now in `GET /v1/cluster`, which every client reads.
