# `bench` printed `ok` for checks without evidence

## Problem

After a site was wiped during a run, `escrowd bench` could not read its ids back. The run failed with that error, but the
list of checks still said `ok    nothing acknowledged lost`, although every grant of the site was gone.

The history checker is sound: it reports only what a response contradicts. The report printed `ok` for every check
without a violation, so a missing response looked like a correct one. Only the leak check had a third result.

## The whole kind

| Missing evidence | Checks that now print `?` |
| --- | --- |
| Ids that were not read back | One outcome per id, nothing lost, releases return units once |
| The same, while some ids have no known outcome | Also oversell, leaks, false `sold_out` and opening times, whose bounds count such an id both ways |
| An audit that missed a shard | Leaks as before, and nothing lost, which compares the audit with the history |
| A history without an id, as from a very low rate | All. This run used to pass |

Each also fails the run. `bench part` used to exit with 0 after a failed read-back, and now fails too.

## Options

- **Mark every check whenever the run has any problem.** A node that exited would then hide checks that did have all their evidence.
- **Fail on any id without a known outcome.** A grant that got `423` and was then cancelled has none, in a correct run.
- **Count the ids that the read-back did not finish** (chosen). The count includes those that it never sent after its first
  failure, and is part of the verdict, so it merges across the parts of a split run.

## Tests

`TestIDsThatWereNotReadBackPassNoCheckOfThem`, `TestUnknownOutcomesPassNoCheckOfThePools`, `TestEmptyHistoryPassesNoCheck`,
and a case of `TestIncompleteAuditIsNeitherALeakNorAPass`.

**Review (model-labelled).** `TestIDsThatWereNotReadBackPassNoCheckOfThem` fails if the count of unread ids is dropped.
