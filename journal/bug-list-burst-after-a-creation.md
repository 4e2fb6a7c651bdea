# A burst of lists after a creation stalled grants

**Found by:** a model that tested reports.

**How it showed:** After a creation, 6,000 concurrent lists stalled the grants of a node on one core for seconds, and it lost its leadership.

**Cause:** A list that waits for the table is cheap, so admission let all of them in. One update then woke them together, and they built their pages ahead of the event loop. Lists that wait for an idle table to load had the same path.

**Fix:** A list that has waited passes the admission queue again before it builds its page. A limit on the waiters would have given incomplete pages, and missed the loading table.

**Cost:** Such a list can get `503 overloaded` after its wait.

**Test:** `TestListThatWaitedForTheTableIsAdmittedAgain`.
