# Importing a spreadsheet

## Problem

A pool's name can never be reused, a limit that is read too high oversells, and a lost opening time puts a show on sale at once. So a
misread costs far more than a rejection.

## Decisions

| Question | Choice |
| --- | --- |
| `60.000` and `"60,000"` | The delimiter decides, since spreadsheets use semicolons where the comma is the decimal separator. Otherwise it is an error. |
| `1.23E+06` | An error. A spreadsheet saves the rounded text that it shows. |
| Unknown columns | Ignored with a warning, unless the file has no `opens_at` and the column looks like one. |
| Unicode form | Kept, with a warning, since the application compares bytes. |
| An existing pool with another limit | It may have been adjusted. Repeating its `PUT` changes nothing and compares the original values, so the check does that. |
| A deleted pool's name | No read tells it from an unused one, so it is reported only at its creation. |
| A bulk call on the server | Not built. With 90 calls at once and 80 ms between sites, 10,000 pools took 25 s, and 90,000 took 227 s. |

## What failed

The choices for `60.000` and for deleted names were wrong, and `bug-import-guesses.md` replaces them. So was that for unknown columns: see [import-unknown-columns.md](import-unknown-columns.md).

The first parser tried both decimal separators, and allowed any number of zeros as a fraction. It read `60.000` as 60 in some runs and as
60,000 in others, by map order. A unit test and 193 generated variants of three files both showed it. A fraction now has at most two
digits, so the two grammars cannot disagree.

## Speed

A creation waits for the other sites, so 90 concurrent calls made 300 pools a second, and 130,000 took seven minutes. The target of 30 s needs over 1,300 calls in progress.

| Option | Judgment |
| --- | --- |
| A bulk call | One connection, but a second way to create pools in the API, the proxy and the tokens' scopes |
| Always 2,048 calls | Admission does not count calls without an id, so their queue would delay the buyers of a small cluster |
| **Double the clients while the mean latency stays under 1.3 times its lowest** | Chosen. It also serves placements and schedules |

An added client ends at its first failure, as when a node refuses its connections, and the first client repeats its calls.

With 15 nodes on 32 cores, 130,000 pools took 27.8, 27.2 and 27.1 s. A timeout of the series ended those runs during their final checks. On six busy cores, they took 71.6 s, and the list and 100 audits were right.
