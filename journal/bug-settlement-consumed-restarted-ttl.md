# A settlement consumed the TTL that it had restarted

A model that tested the recovery commands on real processes found it.

## Symptom

A hold expired at the activation, before its confirm could be repeated.

## Cause

The TTL started at the import, while confirms still got `503`.

## Fix

It starts again just before the activation.

## Test

`TestRestartedTTLBeginsWhenTheSettlementEnds`.
