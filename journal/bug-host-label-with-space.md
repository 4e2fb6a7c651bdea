# A trailing space made one machine two hosts

Found by a model that tested the operator's commands on real processes.

## Symptom

`config check` accepted `10.0.1.1` with and without a trailing space, so two replicas could share a machine.

## Cause

Labels are compared byte for byte.

## Fix

`config check`, `init`, `site add` and `node add` refuse labels of one site that differ only by spaces, invisible characters or case. Trimming was rejected, because the labels select the stored placement. For the same reason a node still starts on such a file.

## Test

`TestSimilarHostLabelsAreRejectedButStillLoad`.
