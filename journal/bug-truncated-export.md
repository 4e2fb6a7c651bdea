# Exports ended early

**Found by** models that tested the operator's tools and the clients.

**Symptom.** The runbook's lost-site export lacked 17,000 of 60,000 grants of healthy shards, and had its expected exit code 4. A reader that took
2 ms per grant was cut off after 32,000.

**Cause.** `--timeout` bounded the whole command, and a deadline also means exit code 4. On the node, each write had 10 s, but Linux wakes a writer only when a third of
a send buffer of 4 MB is free.

**Fix.** For an export, `--timeout` bounds each wait for a grant, and not the time that its output takes. With `--partial`, exit code 4 now requires the node's last line, which
names the missing shards. Every other incomplete result, and a failed write of the output, is 1.

A node or proxy keeps at most 32 KiB unsent (`TCP_NOTSENT_LOWAT`), and waits 2 minutes for progress. The option alone was rejected on paper: a receiver opens its window in steps of
64 KiB or more, which a reader that makes one remote call per grant does not reach in 10 s.

**Cost.** A reader that has stopped holds one of a node's 128 exports for 2 minutes.

**Tests.** `TestExportTimeoutLimitsOnlySilence`, `TestExportOutlastsASlowReader`. On real processes, both exports now have all 60,000 grants.
