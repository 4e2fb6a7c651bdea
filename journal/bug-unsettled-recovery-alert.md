# An unsettled recovery raised no alert

Found by a model that tested the reports and metrics.

## Symptom

Every grant got `503 recovering`, and the alert that the runbook names did not fire.

## Cause

The matchers of the nodes' and the proxies' alerts omitted that result.

## Fix

Both have it.

## Test

`deploy/alerts_test.yml`.
