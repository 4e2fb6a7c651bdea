# A power loss undid `token revoke`

**Found by** a model that cut the power of loop devices. The revoked token was valid again after the restart.

**Cause.** `config.ReplaceFile` synced the new file, but not the directory with its rename. It also writes `cluster.toml`, certificates, `bootstrapped` and `recovering`. New directories, and the removal of `recovering`, were not synced either.

**Fix.** `ReplaceFile` syncs the directory, and the tokens of `init` and the cursor file use it too. Package `durable` creates directories and removes files. `token issue` syncs a redirected output. A node syncs each file that it reloads, since rsync does not.

**Cost.** One more flush per file.

**Tests.** `TestCommandsSyncEachDirectoryThatTheyChange` reads the commands' system calls with strace.
