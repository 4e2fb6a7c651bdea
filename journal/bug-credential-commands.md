# Credential commands broke a cluster's files, and misread saved ones

**Found by** a model that tested the operator's tools. The proxy's truncated CA file was found by one that tested the clients.

| Trigger | Symptom | Cause and fix |
| --- | --- | --- |
| `cert issue`, `node add` or `node replace` with a CA key that `ca.pem` lacks | Exit code 0, and each node failed at its next start | Nothing compared the two. The commands now refuse before they write |
| `cert new-ca` with a truncated `ca.pem` | It failed, after it had replaced the CA key | The key is now written last |
| `token issue` on an emptied tokens file | A valid file with one token, which revoked all others | Only nodes checked for the missing key. `LoadTokens` does now |
| An edit of a symbolic link | The link was replaced, and its target kept the revoked token | `config.ReplaceFile` replaces the target |
| An edit as root of a file that the node's user owns | Root then owned it, so a node could not read it under mode 0600 or 0640 | The atomic replacement kept only the mode. It keeps the owner too. A model that reviewed the previous row's fix found this by reading |
| A byte order mark, or UTF-16 | The first of two CAs was dropped, or a valid token refused | PEM and token files now pass through the decoder of the TOML files |
| A token file with two lines | Retries until the timeout, and exit code 4 | Refused at once |
| A truncated `--ca-file` | The proxy logged it as loaded, without its last CA | Commands and the proxy share the node's check for incomplete blocks |

Two first versions were too strict for programs that work with the previous release. An empty token file still means no token. And a client's CA file
may be a system bundle, so it may hold certificates that Go cannot parse, which a node's may not.

**Cost.** None measured; these are one-time commands.

**Tests.** `TestUntrustedAuthorityIssuesNothing`, `TestFailedNewCAKeepsTheFormerKey`, `TestEmptiedTokensFileIsNotEdited`, `TestEditsFollowSymbolicLinks`, `TestEditsKeepTheOwner`,
`TestCAFileWithATruncatedSecondCertificateIsRejected`, `TestCredentialFilesAreReadAsEditorsSaveThem` and `TestInvalidClientCredentialFilesAreRefused`. Each failed before the fix.
