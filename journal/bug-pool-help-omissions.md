# The help omitted `windows` and `quarantined`

Found by a model that compared the documents with the commands.

## Symptom

`pool import --help` lacked a column, and `pool audit --help` a term of the balance.

## Cause

Both were added after the help was written.

## Fix

The help names them.

## Test

`TestPoolHelpNamesEveryColumnAndTerm`.
