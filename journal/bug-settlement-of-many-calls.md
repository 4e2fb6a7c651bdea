# A settlement failed on 12,000 calls of one id

A model that tested the recovery commands on real processes found it.

## Symptom

The command reported that a healthy shard did not respond.

## Cause

One id's calls were one request, which exceeded the limit of a body.

## Fix

They are paged. The leader collects the pages in memory, and checks them together. One batch of 59,000 lost calls then outlasted its leader each time, so they are now saved 1,000 at a time.

**Still open:** the dry run of one id is one step of the event loop, at 4 to 8 µs per call. On a busy machine, 60,000 lost releases were settled, and 150,000 cost the shard its leader in every attempt.
A dry run in several steps has not been tried. The simulator charges no time for an import, so `TestKnownBugDryRunOfOneIDIsOneStep` shows only the cause:
the largest step allocates 5 MB for 5,000 calls, and 42 MB for 40,000.

## Test

`TestSettlementImportsMoreCallsOfOneIDThanARequestHolds`.
