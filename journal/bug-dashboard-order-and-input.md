# The dashboard's order, warnings and inputs

**Found by** a model that used the released dashboard in a browser. Each case was tried again on the rewritten page.

| Case | On the rewritten page | Fix |
| --- | --- | --- |
| Idle pools lead during a sale | Still so: the order was a peak rate with a half-life of 30 s, so a pool at 0 a second could lead for minutes | Order by the current rate that each row shows. The peak only orders idle pools, and the fraction sold orders the rest |
| No remedy for two dead nodes | It shows the findings of `cluster status` | |
| No seats left, unlabelled columns, a sold-out pool disappears | The sites' columns had only their names | "Left in fra" |
| A stopped shard is below the fold | At the top, but it scrolled away | A banner stays in view |
| Names scroll away at 390 px | Rows are cards | |
| A filter with a trailing space; a pasted `Bearer TOKEN` | Nothing found; refused with the browser's generic message | The filter is trimmed, with a literal match first. The prefix is dropped, and other text gets a reason |

While a site was being added, nodes that had not loaded it showed as failed, because their reports had fewer links. They are now measured.

**Cost.** Rows with similar rates swap places between polls. Smoothing the order had prevented that, but then the order contradicted the rates beside it.

**Tests.** Six cases in `browser_test/dashboard.test.js`, `TestIdlePoolsFollowBusyOnesInTheOrderOfTheirPeaks` and `TestOverviewMeasuresOldAndAddedSites`.
