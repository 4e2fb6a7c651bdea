# The dashboard showed no rates behind a balancer

**Found by** a model that tested the connectors.

**Cause.** A node computes rates from two recent rounds of reports. Behind a balancer with many nodes, each poll of the page reached a node whose last round was too old.

**Fix.** A node without a recent round reads one, waits the minimum interval, and reads another.

**Test.** `TestFirstOverviewHasRates` failed before the fix.

**Cost.** Such a poll takes 0.9 s longer, and requests every node's report twice.

**A second viewer.** A model that reviewed the fix saw a healthy cluster shown as down: only the viewer that started a round waited for it. All now wait for the same rounds, and `TestFirstOverviewHasRates` has three viewers.
