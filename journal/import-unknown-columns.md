# An import ignores no column on its own

## Problem

`pool import` skipped the columns that it did not know. If one held the opening time, the pool went on sale at once.
Four fixes added patterns for what such a column looks like: its name, dates in any language, serial dates, Unix times, zones, windows, and numbers beside the limit.
Each review found a form that they missed, and three were still open: `Freitag 10 Uhr`, `/Date(1803891600000)/`, and a limit that an unquoted comma had shifted into a column of prices.

## Options

The figures of the first three rows are from [the earlier fixes](bug-import-ignores-window-column.md#review).

| Option | Of 36 files with ordinary extra columns, refused | Can drop an opening time |
| --- | --- | --- |
| Ignore with a warning, unless a name or a clock time looks suspicious | 0 | Yes |
| Refuse anything like a date | 29 | Yes, without a year |
| The narrower patterns that were released | 8 | Yes, without a year or in a rare form |
| **Refuse every column that the caller has not named** | All, by definition, until they are named | No |
| Fixed columns and RFC 3339 only | All | No |

`Freitag 10 Uhr` and `Halle 10` differ only in meaning, so no pattern can succeed. A similar rule was tried before (`76a6fc23`), and withdrawn because it refused `name,limit,venue`, which the release accepted.
That was the wrong trade. A refusal costs one option, once, and names the column. A sale that opens early cannot be undone.

The last option would also delete the parsers of dates and of grouped digits. They stay, because they accept a value only if it has one reading, and spreadsheets rarely save RFC 3339.

## Decision

- A named column is read, or listed in `--ignore-column`, or an error. One error names them all.
- An unnamed column needs the option only if it has a value, since spreadsheets save empty ones.
- An ignored column is not inspected, with one exception: its cell must not continue the value before it, as in `60,000` or `fra=1,iad=3`. The real parsers decide that for weights and windows.

This deleted 13 of 24 regular expressions, and the statistics over a column's rows. The package shrank from 924 to 844 lines.

**Still open.** With `--ignore-column price`, the row `a,1,500` is a valid row for one seat. The caller has then stated that the cell is no part of the limit.

## Tests

`TestUnknownColumnIsRejectedUnlessIgnored` draws the column's name, position and value. It replaces the tests of single patterns, and two expected failures.
Of 131 generated variants of two files, with other encodings, delimiters, line endings and number formats, none was misread. Three valid ones were refused: two with an added column, and `1.50E+02`.
