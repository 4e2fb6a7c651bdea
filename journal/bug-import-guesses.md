# The import guessed, and could create 500,000 seats for 500

**Found by** a model that imported files as users export them. The import had not been released.

| Input | Result | Cause | Fix |
| --- | --- | --- | --- |
| `club;500.000;49.90` | A limit of 500,000 | The delimiter chose the decimal separator | A lone point or comma before three or more digits is an error, unless `--decimal-separator` is given |
| An unquoted comma, and an empty last column | A postal code as the limit | Empty surplus cells were skipped | A row has one cell per column. It may be shorter only if every column is parsed |
| `27.03.01` | 2001, so on sale at once | Dots implied that the day is first | Without `--date-order`, a date needs a full year and one valid reading |
| A column `time_zone` | Ignored with a warning | | It is used. An offset that contradicts it is an error, as is a zone in a column with another name |
| An emptied `opens_at` | Success, and the pool stays closed | A repeated `PUT` compares only a given time | Refused while the pool waits for that time. Opening a sale by an emptied cell is too easy a mistake |
| `--time-zone` in the image | Unknown zone | Only the test imported `time/tzdata` | The package imports it |
| `+24:00` | Accepted | Go's parser accepts it | Offsets run from `-12:00` to `+14:00` |

A search for faults of the same kinds found six more, which are now errors: `1 500.000` was 1,500,000; rows that a sort had moved above the header were dropped;
two stray quotes in an ignored column merged the rows between them; a short row shifted its cells; `10:00-11:00` had an offset of -11 hours; and a deleted pool's name
failed only after the other rows had been created. For the last, the list gained `deleted=true`. One read per row would have doubled the calls of an import.

**Rejected.** Inferring the decimal separator from other cells, such as a price: it is a better guess, but a file that was pasted together has both.

**Failed at first.** Just after `pool open`, the check still refused the row, because a list can be 1 s old. The import now waits that second before it lists.

**Cost.** `"60,000"` and `01.03.2027` now need an option.

**Tests.** `TestFormattedLimitIsReadExactlyOrRejected`, `TestDamagedLayoutIsReadExactlyOrRejected`, `TestImportChecksEveryRowFirstAndIsRepeatable`. `FuzzReadTable` passed
790,000 inputs. Of 142 generated variants of two files, none was misread and 42 were rejected with their cause. One of those is valid, `1.200E+03`, but such a figure may be rounded.

## A surplus and a missing delimiter

Under `name,limit,notes`, the row `a,1,500` has the right number of cells, and got a limit of 1. A shifted limit, or a part of it, is then a number in an ignored column.

**First fix, narrowed.** Every number in an unknown column was an error, and `a,100,120` one even with `--ignore-column`. A second model found that this refused each file with prices, which the release accepts and which nobody reads in two ways.

**Fix.** The other rows decide. Numbers are an error if at most half of the rows have one in that column, or if each could be the limit's last three digits. `--ignore-column` exempts a column.

**Cost.** A sparse column of numbers needs the option.

**Still open.** `a,1,500` among real prices is also a valid row for one seat at a price of 500, so no parser can tell.

**Test.** `TestRowWithASurplusAndAMissingDelimiterIsRejected` failed before, and `TestVenuesAndPricesNeedNoOption` with the first fix. `TestKnownBugShiftIntoAColumnOfNumbersGetsAWrongLimit` shows the rest.

**Review.** A model found that the rule refused a file whose parents have no price, or with one empty price in two rows. One misplaced delimiter shifts a limit by one column, and a limit has no fraction, so only an integer beside `limit` counts now.
A row with two surplus and two missing delimiters goes unnoticed, as in `121a5fa5`. A file whose limits are all under 1,000 and whose next column has only three-digit prices still needs the option.
