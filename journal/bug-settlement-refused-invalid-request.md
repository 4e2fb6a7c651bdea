# A logged invalid request made a settlement fail

A model that tested the recovery commands on real processes found it.

## Symptom

The file was refused for a line whose response was `400`.

## Cause

The request was validated although its response showed no effect.

## Fix

Such a line is skipped first.

## Test

`FuzzParseRecordedCall`.
