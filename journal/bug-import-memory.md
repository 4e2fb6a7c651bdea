# An invalid file of 8 MiB took over 1 GiB

Found by a model that tested the limits of input.

## Symptom

A row of commas allocated 2.4 GB in all, and a file of invalid rows 3.9 GB.

## Cause

The CSV reader keeps several words per cell, and the import kept every error.

## Fix

A row has at most 256 KiB, and the check stops after 1,000 invalid rows. A limit per line would have missed a row with quoted line breaks. Columns are found through a map.

## Test

`TestInvalidFileIsRejectedWithBoundedAllocation`.
