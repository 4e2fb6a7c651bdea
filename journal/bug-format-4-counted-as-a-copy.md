# An upgrade from disk format 4 counted every directory as a copy

**Found by** a model that reviewed [the rule for missing canaries](bug-restore-without-canary.md), before its release.

**How it showed.** Six nodes of `8cd837c` stopped, and the new build started on their directories. Each logged that its directory was a copy, and a grant still got `503` after 10 s. `121a5fa5` resumed.

**Cause.** `origin` without a canary counted as a restore, but format 4 has only `origin`. No fixture has that file.

**Fix.** Missing canaries count only if the WAL has a record of format 5 or later.

**A failed attempt.** The file `wal.bounds` as the sign of a later format passed a unit test, but not the real upgrade. Format 4 has that file, contrary to `docs/formats.md`.

**Test.** `TestOriginFromBeforeTheCanariesMarksNoCopy`.
