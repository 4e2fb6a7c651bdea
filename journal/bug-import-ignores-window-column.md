# A window in a misnamed column opened its sale at once

Found by a model that tested the operator's commands on real processes.

## Symptom

With the header `name,limit,opens_at,window`, the cell `1 Mar 2099 10:00 AM..` gave only the warning of any ignored column.

## Cause

The pattern for a window allowed no space before a suffix, and the check of column names was off beside `opens_at`.

## Fix

The pattern has every suffix that the parser accepts. A row without an opening is refused if it has any value in a column named like `window`, `schedule` or `on_sale`.

A time in an unknown form under an unrelated name, such as `46447.4` under `Vorverkauf`, was still ignored, and no pattern has every form. A row without an opening is therefore refused if it has any value in an unknown column, unless `--ignore-column` names that.

**Cost.** Such a file with a venue or a note needs the option.

## Test

`TestEveryValidWindowIsRejectedInAnIgnoredColumn`, `TestMisnamedSaleColumnIsRejectedWithAnyValue`, `TestOpeningTimeInAnUnknownFormIsRejected`.
