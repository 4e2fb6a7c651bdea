# The dashboard made false statements

**Found by** a model that used the dashboard in a browser during outages.

| Symptom | Cause | Fix |
| --- | --- | --- |
| "Cannot cut", and then the cut happened | A timeout was shown as a refusal | Only a `4xx` is one. Otherwise "Outcome unknown", until the node responds again |
| Allocated `~0` after a site had sold 100 | A site that was never read counted as 0 | Its units and the sums show as `unknown` |
| A stopped shard looked like one with two voters, and a dead site's links were "idle" | One list in one colour; no report summed to no traffic | Shards without a leader are first, red and counted; "no report"; "4 paths down" |
| Idle pools were the "busiest" | The order is by sales, and a site that returned looked like sales | The page says "ranked by sales". A returning site counts as none, and ties go by the fraction sold |
| No filter reached `show-2` beside twelve `show-2…` | Substring matches filled the list | An exact match is first |
| Different names looked identical | Collapsed spaces and an ellipsis | Names wrap, and those with doubtful spaces or invisible characters are quoted and escaped |
| "The last node that answers" beside 9 ready ones | The page never forgot a node that it had paused | It forgets after 5 s |
| Frozen pools had no mark | The overview's success cleared the only mark | The table has its own |

Ranking by requests would need a new read from every shard. That is a feature, so the label changed instead, and a pool that only refuses ranks after any that sells.

**Cost.** None. A site whose last known figure really was 0 also shows as `unknown`.

**Tests.** Five cases in `browser_test/dashboard.test.js`, and `TestSoldOutPoolRanksBeforeIdleOnesAfterASiteReturns`.
