# The alerts disagreed with their documents

**Found by** a model that listed the documents' promises.

The runbook said that `EscrowdReplicaStalled` fires after 3 s, and the rule waited 15 s more. The metric already includes the 3 s, so the rule's wait is gone.
The cost is a page for a stall that one scrape sees. Four rules named no runbook section, although the manual said that all do. They now have two new sections.

**Tests.** `TestEveryAlertNamesARunbookSection`, and a case in `deploy/alerts_test.yml`. Both failed before.
