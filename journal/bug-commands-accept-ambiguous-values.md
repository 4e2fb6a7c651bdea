# Three values that the commands misread

**Found by** a model that read the manual against the running product. It also found seven false or missing statements, which were corrected.

| Input | Result | Cause | Fix |
| --- | --- | --- | --- |
| `--window ..0001-01-01T00:00:00Z` | The pool opened without an end | Go's zero time stands for an absent one | Times before 1970 are an error, as in the API |
| A window of under 1 ms | The import created its pools, and then got `400` | It compared the times before a node's rounding | It rounds alike |
| `pool create --site-weights fra=1,fra=3` | The last weight won | A second parser | That of `pool place` |

**Tests.** `TestZeroTimeIsNoUnboundedWindow`, `TestInvalidWindowsStopTheImport`, `TestPoolCreationRejectsARepeatedSite`.
