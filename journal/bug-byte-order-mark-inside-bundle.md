# A byte order mark inside a CA bundle hides a certificate (open)

**Found by** a model that tested the operator's tools, on real processes.

**Symptom.** Two PEM files with byte order marks were joined with `cat`. The node logged `credentials loaded`, and later rejected the second CA's certificates as `unknown authority`.

**Cause.** Only a file's leading mark is removed. `pem.Decode` skips a block whose `BEGIN` does not start a line, and so does the count of blocks in `readPEMBlocks`.

**Not fixed.** It was found too late for a change. Removing every mark before decoding should fix it, but was not tried.

**Test.** `TestKnownBugByteOrderMarkInsideABundleHidesACertificate` is expected to fail.
