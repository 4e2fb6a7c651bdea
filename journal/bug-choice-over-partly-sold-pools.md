# A choice over partly sold pools timed out

**Found by:** a model that tested orders.

**How it showed:** On an idle cluster with 150 ms between sites, an `any_of` over 31 partly sold rows and an unsold one got `503 timeout`.

**Cause:** Members report their counts when they are recalled, and only the selected pool was. The call thus excluded one row per round trip.

**Fix:** After `ChoiceWaitTime`, a choice asks for the counts of all its options. The same request now takes 0.6 s.

**Cost:** Members of those pools report their counts, and then hand their releases to the broker.

**Test:** `TestChoiceExcludesPartlySoldPoolsConcurrently`.
