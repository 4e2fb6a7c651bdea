# A restricted token imported a part of a file

Found by a model that tested the operator's commands on real processes.

## Symptom

With one row outside the token's prefix, `--dry-run` passed. The import created the other pools, failed, and reported too few.

## Cause

A node narrows the list to the prefix, so the row counted as new. The count omitted the calls in progress.

## Fix

The import first reads the first and the last name in byte order, since all names between them share any common prefix. After an aborted run the count is given as a lower bound.

At first it read them after it had compared the existing pools. A model that repeated an import of 20,000 changed pools found that `--timeout` had then ended, in every run.

## Test

`TestImportCreatesNothingIfARowIsOutsideTheTokenScope`, `TestImportEndsItsReadsBeforeItsFirstCallOnAPool`.
