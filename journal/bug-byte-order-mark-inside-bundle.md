# A byte order mark inside a CA bundle hides a certificate

**Found by** a model that tested the operator's tools, on real processes.

**Symptom.** Two PEM files with byte order marks were joined with `cat`. The node logged `credentials loaded`, and later rejected the second CA's certificates as `unknown authority`.

**Cause.** Only a file's leading mark is removed. `pem.Decode` skips a block whose `BEGIN` does not start a line, and so does the count of blocks in `readPEMBlocks`.

**Fix.** Every mark in a CA file or a key pair counts as a line break.

**Test.** `TestBundleOfFilesWithByteOrderMarksKeepsEveryCertificate` fails without the fix.

## Every other unread block

A reviewing model then joined a file in UTF-8 and one in UTF-16, and the second was ignored in either order. A test of the whole kind found more: an indented
block, a block without its first line, and, in a client's CA file, a certificate that had lost a line. A key pair's blocks were not counted at all.

**Fix.** All three readers now use every block or fail. Blocks are counted by either delimiter, anywhere in a line, both in the decoded text and in the file's
bytes without NULs. Only `#` comments are exempt.

**Rejected.** Decoding each part by its own mark would accept the example. But UTF-8 after UTF-16 has no mark, so its start would be a guess.

**Cost.** A client's CA file could be a system's bundle with a certificate that Go cannot parse. That is now an error, because it cannot be told from damage to the cluster's own CA.

**Test.** `TestFileWithAnUnreadPEMBlockIsRefused` fails without the fix, for each reader.

**Review (model-labelled).** `TestFileWithAnUnreadPEMBlockIsRefused` fails if UTF-16 delimiters are not counted. A command still loads the system's CA bundle.
