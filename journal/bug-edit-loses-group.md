# An edit by a member of a file's group lost that group

**Found by** a model that reviewed the commands, on real processes.

**Symptom.** An operator other than root ran `token revoke` on a node's own `tokens.toml`. The node could no longer read the file, and the token stayed valid.

**Cause.** One `chown` set the owner and the group, and failed as a whole because only root may change the owner.

**Fix.** After that failure, the group is set alone.

**Test.** `TestEditByAGroupMemberKeepsTheGroup` fails without the fix. It needs root.
