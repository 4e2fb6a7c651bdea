# `backup --follow` stopped advancing after the CA's replacement

**Found by** a model that tested access control. It kept running, so no supervisor restarted it.

**Cause.** It read the CA file and the token file once.

**Fix.** It reads them every second, with the configuration, and reconnects after a change.

**Tests.** `TestFollowingBackupAdoptsAReplacedAuthorityAndToken`.
