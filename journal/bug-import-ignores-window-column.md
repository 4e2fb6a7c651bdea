# A window in a misnamed column opened its sale at once

Found by a model that tested the operator's commands on real processes.

## Symptom

With the header `name,limit,opens_at,window`, the cell `1 Mar 2099 10:00 AM..` gave only the warning of any ignored column.

## Cause

The pattern for a window allowed no space before a suffix, and the check of column names was off beside `opens_at`.

## Fix

The pattern has every suffix that the parser accepts. A row without an opening is refused if it has any value in a column named like `window`, `schedule` or `on_sale`.

A time in an unknown form under an unrelated name, such as `46447.4` under `Vorverkauf`, was still ignored, and no pattern has every form. Refusing any value of an unknown column in a row without an opening ended that (`76a6fc23`), but also refused `name,limit,venue`, which the release accepts and which is not ambiguous.
Such a row is now refused for a year beside another number, or for five digits, which covers dates in any language, serial numbers and timestamps. `--ignore-column` exempts a column.

**Cost.** Such a file with postcodes or long numeric ids needs the option.

**Still open:** a time without a year in an unknown form, such as `Freitag 10 Uhr`, reads like `Halle 10`. `TestKnownBugOpeningTimeWithoutAYearIsIgnored` shows it.

## Test

`TestEveryValidWindowIsRejectedInAnIgnoredColumn`, `TestMisnamedSaleColumnIsRejectedWithAnyValue`, `TestOpeningTimeInAnUnknownFormIsRejected`.
