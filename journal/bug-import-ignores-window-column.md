# A window in a misnamed column opened its sale at once

Found by a model that tested the operator's commands on real processes.

## Symptom

With the header `name,limit,opens_at,window`, the cell `1 Mar 2099 10:00 AM..` gave only the warning of any ignored column.

## Cause

The pattern for a window allowed no space before a suffix, and the check of column names was off beside `opens_at`.

## Fix

The pattern has every suffix that the parser accepts. A row without an opening is refused if it has any value in a column named like `window`, `schedule` or `on_sale`.

A time in an unknown form under an unrelated name, such as `46447.4` under `Vorverkauf`, was still ignored, and no pattern has every form. Refusing any value of an unknown column in a row without an opening ended that (`76a6fc23`), but also refused `name,limit,venue`, which the release accepts and which is not ambiguous.
Such a row is now refused for a date with a day and a year in any language, or for a serial date or Unix time in a column without other numbers. `--ignore-column` exempts a column.

**Cost.** Such a file with a show's date needs the option.

**Still open:** a time without a year in an unknown form, such as `Freitag 10 Uhr`, reads like `Halle 10`. `TestKnownBugOpeningTimeWithoutAYearIsIgnored` shows it.

## Test

`TestEveryValidWindowIsRejectedInAnIgnoredColumn`, `TestMisnamedSaleColumnIsRejectedWithAnyValue`, `TestOpeningTimeInAnUnknownFormIsRejected`.

## Review

A model imported 36 files with ordinary extra columns on real nodes. `121a5fa5` accepted all, and the second rule, any five digits or four beside another number, helped to refuse 29: addresses, ids, `World Tour 2027 - Night 1`, a price of `1250.00`.
With the present rules 8 need the option: 3 have a date in a row without an opening, and 5 an integer beside the limit. The advice to add an empty `opens_at` only led to a second error, so `--ignore-column` now suffices.
`TestNumbersThatAreNeitherDatesNorShiftedLimitsNeedNoOption` and `TestDateInAnUnknownColumnNeedsOnlyIgnoreColumn` failed before.

A second model ran `--dry-run` on a real cluster with 18 values. The narrower rule ignored `01032099` and `1MAR2099T1000`, which are now refused, with cases in the second test.
It still ignores rarer forms: `/Date(4076042400000)/`, Unix microseconds, a year of a Japanese era, and an integer serial date after 2036. `TestKnownBugOpeningTimeInARareFormIsIgnored` shows the first.

A third model ran 15 values on a real cluster. `01032099T1000` was still ignored, and is now refused, with a case in the same test. `010399` and `010320991000` remain rare forms, since they look like article numbers.
The cost of compact dates: one eight-digit number that reads as a date, such as `10112040`, makes its column need `--ignore-column`.
