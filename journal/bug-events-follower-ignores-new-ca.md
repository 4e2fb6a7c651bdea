# `events --follow` ended at a replacement of the CA

**Found by** a model that tested the clients, also on `121a5fa5`.

**How it showed.** After the documented replacement and a rolling restart, the command exited with `x509: certificate signed by unknown authority`, although its `--ca-file` had the new CA. Nothing was lost.

**Cause.** It read the file once. The proxy and the backup's follower, the other commands that run for long, reload it.

**Fix.** With `--follow`, it uses the proxy's watcher. A reconnection after each certificate error was rejected: it would spin while one node of several has an untrusted certificate.

**Cost.** The command logs `CA file loaded` on its standard error.

**Test.** `TestEventsCommandFollowsCARotation` failed before, and the finder's case passes.

**Review.** A second model repeated the replacement on real nodes. The standard output had only the events, each once, and an interrupt still ended the command with status 0.
