# A burst of lists after a creation stalled grants

**Found by:** a model that tested reports.

**How it showed:** After a creation, 6,000 concurrent lists stalled the grants of a node on one core for seconds, and it lost its leadership.

**Cause:** A list that waits for the table is cheap, so admission let all of them in. One update then woke them together, and they built their pages ahead of the event loop. Lists that wait for an idle table to load had the same path.

**Fix:** A list that has waited passes the admission queue again before it builds its page. A limit on the waiters would have given incomplete pages, and missed the loading table.

**Cost:** Such a list can get `503 overloaded` after its wait.

**Test:** `TestListThatWaitedForTheTableIsAdmittedAgain`.

**A race in the test.** `TestListThatWaitedForTheTableIsAdmittedAgain` once got `200` under the race detector. Its mock shards responded at once, so the table could load before the list checked it, and a list that has not waited is rightly served.
A delay of 150 ms at that point reproduced the failure. The shards' first responses now take 1 s, and the assertions are unchanged.
