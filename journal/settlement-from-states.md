# Settling from each order's state

## Problem

The [first settlement](settlement.md) took a file of calls with their responses, and inferred each id's history from it. Where a response is missing, that file is ambiguous: the call may have run, and a
later response may or may not prove it. A round of fixes made this plain. It added 13,499 lines of product code, 4,854 of them in `server/disaster` and `escrow/ledger`, and wrote 52 journal entries about this one command.
Afterwards 19 of the 79 known issues still concerned it. Each fix was one more inference, with a search over the orders of lost calls as the last.

The cause was a fact that the system could have recorded, but guessed instead: which of two descriptions of an order is the later one.

## Options

| Option | Evidence | Result |
| --- | --- | --- |
| Keep patching the inference | 52 fixes left 19 known issues | Rejected |
| One state per order, with a version | A prototype of 69 lines matched every order and counter in 20,000 random histories, and failed without its version check. It had no deletions, choices or adjustments | Chosen |
| States without versions, ordered by their content | Quantities and returned units only rise, so one history's states are ordered. But the two histories of a rollback can look ordered too. Not built | Used only to refuse a lower version that cannot precede the record |
| Keep each response in the line, for identical replays | The shop would store every attempt again. Not built | Rejected |

It needs [reserved ids](../spec/adjustments.md#ids-of-deleted-pools), without which one id can have two orders. [The specification](../spec/settlement.md#import) has the rules.

## Choices within it

| Choice | Alternative | Reason |
| --- | --- | --- |
| A version rises by 1 per call | The prototype counted writes of the record | An exchange writes twice, and a cart's release once per item. A shop could not compute the next version of a refund |
| The record reaches the line by the usual changes | The prototype overwrote it, with one `amended` event | The feed would have lacked confirms and expiries, and `--assume-sold` would not have withheld returned units |
| The first repeat of a listed id saves a result with the present state | Refuse the repeat | A shop's retry loop expects `200`. A repeat that the order cannot include still gets `422` |
| An expiry loses against a line that it cannot follow | Require `replace` | After a rollback, every paid hold has the same version as its expiry in the other history |
| An overdue hold expires | Restart the TTL of a hold with an unanswered confirm | That needed the unanswered calls, and a proof that no lost order had the units. The shop now lists the hold as confirmed, and a deficit shows a resale |
| Without a survivor, a pool is closed unless its line opens it | Order the lost opens and closes | No file can order a replay against a later call. Forgetting a line now stops a sale instead of reopening a cancelled show |
| A line for a lost grant of the operator lowers what is withheld | Derive that grant's id again | The id hashes a release's id, and a line merges several releases |
| The line has the channel | Infer it from the current and revoked tokens | Several tokens made a line ambiguous. An export line has it |

## What is worse

- The repeat of a lost release, extension or amendment does not have its original body, and the feed has one event for several lost releases.
- An unanswered refund whose units were resold is a deficit that the operator must resolve. The error names the pool, not the order.
- A shop must not save a state that may include an unanswered release without its id, or the repeat runs it again. No node can check that, because a state does not show which calls made it.
- A row that omits a token's default channel restores an order that this token cannot use.

## What the tests found

The directed tests, the model and the ledger's property test passed almost at once, and so did the default sample of seeds. That misled me: the sample was 2 of 24 seeds. The full sweeps, and the promise check, found:

- A mint that was imported after its pool's tombstone saved 0 units in its event. The repeat of an interrupted command then refused its own file.
- A later recovery gave a purged pool a link, for a decrease that had been imported after the purge.
- A cart's line cannot show an amendment that only removed units, so its repeat got `422`.
- I restored only net changes. An item that was added and returned in the lost commits then had no event, although exports list it.
- A sold-out record does not name its pool's ancestors, so it ends with the child's deletion, unlike a grant.

Removing the version check, the markers, the default close, the paging of operation ids, the match of the operator's lines or the linking of a new item each makes a test fail.

On real processes, release `443e1dfa` was killed during a recovery, after one, and after it had sealed its shards, with and without `--assume-sold`. The new build finished each from lines without versions, with balanced audits.
Unless the old command had imported them, changes of inherited orders needed `replace`.

## Size and speed

| Lines without tests | `443e1dfa` | Now |
| --- | --- | --- |
| The ledger's import | 1,661 | 771 |
| `server/disaster`, with its unchanged recovery and backup | 4,187 | 2,365 |
| Parser, messages, command and the state rule | 1,075 | 1,207 |

I had guessed 800 new lines for 3,900 deleted. The net saving is 2,600 and not 3,100: lines need validation that requests had got from the API's parsers.

`go run ./benchmarks/siteloss -sites 2 -nodes-per-site 8 -rtt 80ms -pools 130000 recovery` loses 20,000 orders beside 130,000 inherited ones. All 16 nodes shared four cores of a busy machine, and the builds alternated.

| Build | `settle`, s |
| --- | --- |
| `443e1dfa` | 9.3, 9.7, 9.7 |
| This design | 8.8, 8.9, 8.7 |

Every audit balanced. The newer build also has other changes of storage and calls, so the 0.8 s are not this design's alone. I did not profile it. Both builds poll and settle every pool alike.
