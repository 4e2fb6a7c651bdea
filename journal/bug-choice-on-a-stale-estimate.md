# A choice was refused on an estimate from before its arrival

**Found by:** a model that tested orders.

**How it showed:** While a site was down, an `any_of` got `503 rights_unreachable` right after a cancel had freed a listed pool in its own site.

**Cause:** `listOptions` lowered an option by any estimate. The call then fell back to its first pool, and failed on that pool's shortage.

**Fix:** Only an estimate that is valid since the arrival lowers an option, and a choice reviews its options once more before it fails.

**Cost:** In a cut, a member without a lease asks its broker before it skips an unreachable option.

**Test:** `TestChoiceIgnoresEstimatesFromBeforeItsArrival`.
