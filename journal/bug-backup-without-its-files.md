# `backup --follow` stayed current without its files

**Found by** a model that tested backups. A cleanup job removed the older files, and the directory could not be restored.

**Cause.** The command kept its files open, and never looked at them again.

**Fix.** Each pass checks that its files are still in the directory, and that nothing else has written to them. The command also rereads `backup` and `cluster.toml` every second. After a change it reports a failure, and opens and verifies the directory again. It fetches what is missing, or exits if what remains is damaged.

**Cost.** Two `stat` calls per file and pass.

**Tests.** `TestFollowingBackupReplacesItsRemovedFiles`.
