# A settlement failed on 12,000 calls of one id

A model that tested the recovery commands on real processes found it.

## Symptom

The command reported that a healthy shard did not respond.

## Cause

One id's calls were one request, which exceeded the limit of a body.

## Fix

They are paged. The leader collects the pages in memory, and checks them together. One batch of 59,000 lost calls then outlasted its leader each time, so they are now saved 1,000 at a time.

## Test

`TestSettlementImportsMoreCallsOfOneIDThanARequestHolds`.
