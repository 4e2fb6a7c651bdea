# The dashboard misstated choices, closes and unreachable sites

**Found by** a model that used the dashboard in a browser. Each row has a test in `dashboard.test.js`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With `any_of`, the selling pool had 0 requests/s, and sold-out ones ranked first | The rate was the one that the policy reads. That counts a choice on arrival, in the options up to the first that may have units | A second meter, which no policy reads, counts it on completion: in the option that granted it, or else in the first |
| A venue read "closed" while a cut-off site still sold | The state came from the shards that responded | A pool that a call has closed names the unreadable sites |
| A section had "Left 0" beside 85 left by site | Only the total included the ancestors | The sites' columns split the figure of the limiting ancestor |
| "unknown" beside an isolated site that held none of the pool | A site with 0 free units looked like one that was never read | The figures count as known if they add up to the limit |
| A name with a combining accent was not found | The filter compared bytes | It compares decomposed forms |
| The advice read "Stop, empty and remove no node", and named a file | | It says "Do not stop", and links to the runbook |

**Rejected.** Counting a choice in every option that it passed: the sold-out ones then tie with the selling one. The minimum of a section's and its parent's units in each site: those need not add up to "Left".

**Wrong guess.** To allow for units in flight, figures first added up if they were within 5% of the limit. An idle site's reserve is a tenth of an equal share, or 3.3% with three sites, so a site that had never been read could show as holding none.
The allowance is now one unit per request per second, and at most 0.1% of the limit.

**The runbook is in the binary.** A link to a web page would need the internet during an outage, and could describe another release. Nodes embed `docs/`, and render it once with goldmark.

**Still imprecise.** The warning about a close also appears if the site got that close before the cut, because the tables do not record which sites have a call.

**Changed tests.** Two tests expected a nonzero or unknown figure for the stopped site in any row of the first page, and one of them no `~0` at all. They now select a pool of which that site holds units.
