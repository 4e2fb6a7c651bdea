# A byte order mark inside a CA bundle hides a certificate

**Found by** a model that tested the operator's tools, on real processes.

**Symptom.** Two PEM files with byte order marks were joined with `cat`. The node logged `credentials loaded`, and later rejected the second CA's certificates as `unknown authority`.

**Cause.** Only a file's leading mark is removed. `pem.Decode` skips a block whose `BEGIN` does not start a line, and so does the count of blocks in `readPEMBlocks`.

**Fix.** Every mark in a CA file or a key pair counts as a line break.

**Test.** `TestBundleOfFilesWithByteOrderMarksKeepsEveryCertificate` fails without the fix.

**Still open.** A reviewing model joined a file in UTF-8 and one in UTF-16, and the second is ignored in either order. No fix was tried.
`TestKnownBugBundleOfMixedEncodingsHidesACertificate` shows it.
