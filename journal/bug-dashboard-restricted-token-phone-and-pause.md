# The dashboard failed with a restricted token, on a phone, and after two pauses

**Found by** a model that tested the dashboard in a browser.

| Symptom | Cause | Fix | Browser test |
| --- | --- | --- | --- |
| A restricted token removed the form, and the page blamed the node | Only `401` returned to the form | So does a `403` for a token, with the node's reason | "asks for another token after a restricted one" |
| A narrow screen had no units by site | The style sheet hid those cells | They have labels, and follow the bar | "shows the rights of each site on a phone" |
| Two pauses of the serving node within seconds moved the page to the first paused node | The list of recent pauses was lost in the navigation | The URL's fragment carries it | "does not move back to a node that the previous page has paused" |
