# A truncated tokens file removed a token's scope

**Found by** a model that tested access control. A copy that ended before the last line let a restricted token close a foreign pool.

**Cause.** The optional `scope` was written after the mandatory `sha256`.

**Fix.** `sha256` comes last, so a partial entry is invalid. A file of the earlier order stays until the next `token issue` or `token revoke`, so a running node also keeps a scope that the file's last token has lost. An end marker was no option: the previous release rejects unknown keys.

**Cost.** A node that starts on a truncated file of the earlier order still cannot tell: it equals, byte for byte, a valid file whose last token has no scope. Only a node that had saved the earlier scopes could, which was not built.

**Tests.** `TestNoPrefixOfTheTokensFileRemovesAScope`, `TestTruncatedTokensFileOfAnEarlierReleaseRemovesNoScopeAtARunningNode`.
