# An edit made a credentials file unreadable to its node

**Found by** a model that reviewed the [previous fix](bug-edit-loses-group.md), on real processes.

**Symptom.** `token revoke` or `cert issue` on a node's own files exited with 0. The node kept the old token or certificate, and failed at its next start.

**Cause.** The new file lacked the old one's ACL. An editor other than root also could not keep another owner, or a group of which it was no member, and that error was ignored.

**Fix.** The ACL is copied on Linux. The edit is refused if the mode gives read access only through an owner or group that cannot be kept. A warning would let a script take the revocation for done.
The first version assumed that a file's owner is in its group, as another reviewing model found. That is now looked up.
A third found that the group bits of a file with an ACL are its mask, so such a file must keep its owner.
A fourth found that a file without an ACL inherited its directory's default, which is now removed, and that an ACL can exclude a group from a file that others may read.

That last rule refused too much: any ACL stopped the edit of a file that everyone may read, even the entry that lets the editor write it. A test reproduced that.
The entries are now read. The owner or group may change unless an entry without read permission could then apply to them. Looking up the members of each excluded
group would refuse less, but a container's users are not listed on its host.

**Cost.** An operator needs root to replace another user's private file.

**Tests.** `TestEditIsRefusedIfAReaderWouldLoseAccess`, which needs root, `TestPublicFileWithAnACLChangesItsOwnerUnlessAnEntryExcludesReaders` and `TestEditKeepsTheACL` fail without the fix.

**Review (model-labelled).** `TestPublicFileWithAnACLChangesItsOwnerUnlessAnEntryExcludesReaders` fails if any ACL stops the edit.
