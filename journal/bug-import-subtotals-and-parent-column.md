# An import sold subtotals, and ignored a misnamed parent

**Found by** a model that tested the clients, also on `121a5fa5`.

**How it showed.** Rows named `berlin Total`, `Total seats` or `Gesamtergebnis` became pools on sale. A column `Parent pool` only caused a warning, so the sections were created without their venue's limit, which cannot be added later.

**Cause.** Only a few whole English names counted as totals, and only the columns of times had a check for other spellings.

**Fix.** A new pool is refused if its name has a spreadsheet's word for a total, and its limit is the sum of two or more rows above it. Neither sign suffices alone: `Total Recall` is a show, and an arena's limit can be the sum of its sections.
A row that is another's parent is exempt. A column named like `parent` is refused while that one is missing, unless `--ignore-column` names it.

**Review.** A model found that the first version refused `Sum 41` after two pools with a limit of 0, and real pools with an opening time. Such rows no longer count (`TestRowsWithoutUnitsMakeNoSubtotal`). One missed subtotal also hid all later ones.
A second model tried 13 files on real processes. The sums omit a real pool with such a word, so the subtotal of its group is missed, and a later such pool is refused if it equals the sum of the others.

**Limit.** The subtotal of a single row, one above its rows, or one in another language, still becomes a pool. No order names it, so it sells nothing.

**Cost.** Such files need an edit or the option.

**Tests.** `TestNewPoolMustNotBeASubtotal` and `TestMisnamedParentColumnIsRejected` failed before. The finder's case passes.
