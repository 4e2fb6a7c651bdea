# A settlement failed on 12,000 calls of one id

A model that tested the recovery commands on real processes found it.

## Symptom

The command reported that a healthy shard did not respond.

## Cause

One id's calls were one request, which exceeded the limit of a body.

## Fix

They are paged. The leader collects the pages in memory, and still applies them in one batch.

## Test

`TestSettlementImportsMoreCallsOfOneIDThanARequestHolds`.
