# Grant versions in the interface

A [settlement](settlement-from-states.md) takes one row per order, and must tell whether that row or the surviving record is newer. Responses can arrive out of order, and a replay describes the past, so a shop cannot tell by its own clock.
Each grant therefore has a version, and every response, event and export line says which one it describes.

| Question | Options | Choice |
| --- | --- | --- |
| Where does a response have it? | In the body, or beside it | Beside it, as a header or a member of the result. A result that an earlier release saved must replay byte for byte, and strict clients reject new members |
| Which version does a replay have? | The current one, like `Escrowd-Grant-State`, or the original | The original. A shop that saved an old body under the current version would overwrite a newer record with it. So every saved result stores its version |
| Which refusals have one? | All, none, or those for the grant's state | The `409`s, such as `expired`, since they tell the shop a state. A `404`, `422` or `423` describes none |
| What does an earlier release's grant show? | 1, or 0 | 0. With 1, the replay of its original hold and its confirmed state would share a version. Its first change has 2 |
| Do the commands' tables show it? | A column, or only `--json` | Only `--json`, because a column would shift `REFERENCE` for scripts |

**Two replays needed new stored data.** A conditional cancel's `409 confirmed` was saved as a code alone, and now has the version too. The replay of a grant computed its version as the lower of 1 and the record's,
which turned from 0 to 1 at an old grant's first change. A record now has a flag for that, which costs one byte.

A JSON result of a batch or stream grows by 18 bytes. The CPU cost was not measured by itself.

## What the promise check found

Its disaster scenarios now keep one row per order, as a shop would. Writing that shop showed a rule that the design had left unsaid. Of two concurrent releases, one can take effect without a response, and the other's response then includes it.
The row cannot list the first one's id, so its retry after a settlement would return the units twice. Inferring it from the gap in the versions would bring back the guessing that the settlement had just lost.
The manual instead tells a shop to send an order's releases and amendments one at a time, and those scenarios do.

The first runs of `cluster-restored` found two bugs of the new settlement:
- A repeated `cluster settle` refused its own file if that had a lost raise of a deleted pool, whose record shows no units.
- The repeat of a lost amendment got `422` if it had only removed units from a cart, since such a cart's row does not show that it was amended.

**Tests.** `TestResponsesReadsAndEventsAgreeOnEachVersion` checks random orders, and `TestGrantOfAnEarlierReleaseKeepsVersionZeroInItsReplays` a stored directory. The promise check compares the versions of every response, export line and event.
