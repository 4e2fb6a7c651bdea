# The manual's `copy_files` skipped symbolic links

**Found by** a model that tested the operator's tools.

**Symptom.** With `tokens.toml` as a link in the master copy, `token revoke` and `copy_files` both succeeded, and the revoked token still got `201`.

**Cause.** Without `-L`, rsync skips a link and exits with 0. The runbook's tests could not see it, because their double for rsync ran `cp` and ignored the options.

**Fix.** Each `rsync` of the manual has `-L`, and the double runs the real program with a local destination. So the tests now need rsync.

**Test.** `TestRevocationInALinkedTokensFileReachesTheNodes` fails with the old options.
