# An export with a filter failed on a healthy cluster

**Found by:** a model that tested reads.

**How it showed:** An export of 5 holds behind 59,000 grants in another site never succeeded through the proxy, the Go client or the command.

**Cause:** The header left with the first line, after 20 s. The proxy waits 10 s for it, and the client 16 s.

**Fix:** Nodes and proxies send the header at once. The proxy also asks for a heartbeat byte per round without a line, and removes it, so that its timeout measures progress. Heartbeats for every caller were rejected: a blank line breaks the released Go client.

**Cost:** An intermediary that has passed the header on cannot repeat the export, so a node that dies before the first line cuts it. Withholding the header is the bug above. `TestKnownBugExportIsNotRepeatedIfItsNodeDiesBeforeTheFirstLine` shows that at the proxy.

**Second fix:** The body was still silent for the caller, so a gap between two matches cut the export at a balancer's timeout or the command's `--timeout`. The Go client now asks for the heartbeats too,
the proxy passes them on to a caller that asks, and each restarts the command's timeout. A plain HTTP caller gets none, so a balancer can still cut its export (`TestKnownBugPlainExportIsSilentBetweenMatches`).

**Tests:** `TestExportRespondsBeforeItsFirstLine`, and `TestExportContinuesBetweenDistantMatches`, which was an expected failure.

A second model reviewed this on real processes: commands, proxies and nodes of both releases, nginx and HAProxy. Matches 3 s apart passed a 1 s timeout, and a paused or killed node still ended the export with exit code 4.
