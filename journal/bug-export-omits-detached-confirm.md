# A settlement's export omitted a confirm that took effect after its 503

**Found by** a model that checked the documents against real processes, after another had suspected it. No release has the bug.

**Symptom.** A node responded `503` to a confirm, and was paused for 70 s. It then delivered the confirm while its site was cut off, and a read showed `confirmed`. The site was destroyed.
The export that the runbook and `cluster recover` prescribed lacked that confirm, so the order expired after the settlement.

**Cause.** The export began a minute before `KNOWN UNTIL`. Since [the delivery of timely confirms](bug-confirm-during-failover.md#longer-outages), a call can take effect 2 minutes after it was last sent.

**Fix.** The export begins 3 minutes before. In the same scenario, the order then stays confirmed.

**Cost.** A longer file, and an upgrade step for programs that make it.

**Test.** `TestRecoveryAdvisesAnExportThatIncludesDetachedCalls` checks only the command's advice, because the application makes the export.

**Review.** A second model repeated the scenario on real processes, where the order stayed confirmed, and saw the test fail without the fix.
