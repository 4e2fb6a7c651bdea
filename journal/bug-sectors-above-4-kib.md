# A node failed on sectors above 4 KiB

Found by a model that tested file systems.

## Symptom

On a device with 8 KiB sectors, the first write of the log got `invalid argument`.

## Cause

The fallback to the page cache depended on `open` alone, which accepts `O_DIRECT` there.

## Fix

A file whose alignment by `statx` exceeds 4 KiB uses the page cache and `fdatasync`. The format is unchanged. Speed and power loss on such a device were not tested.

## Test

`TestFileUsesThePageCacheIfTheDeviceNeedsALargerAlignment`.
