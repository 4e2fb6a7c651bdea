# A replayed close missed a later schedule

Found by a model that tested the clients on real processes.

## Symptom

`pool close` with a reused id printed `OPEN false` without a notice, while a presale was selling.

## Cause

It compared only `open`, which applies to requests without a channel at that instant.

## Fix

A status with windows supersedes both an open and a close.

## Test

`TestCommandsRespectAndReportLaterCalls`.
