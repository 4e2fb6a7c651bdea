# An order of 4 seats timed out while 40,000 were unsold

**Found by** a model that tested the escrow core, without any fault.

**Cause.** A busy donor dropped a quiet site's prefetch as noise, because the surplus was under an eighth of its own units. The quiet site lived on exact
amounts, and its broker gave each delivery to its own newer buyers before a member's older one.

**Fix.** The noise threshold no longer applies to a peer whose requests wait. That only moves the case, since nothing is prefetched below 64 units, so
[requests also have one order](bug-large-request-starvation.md).

**Test.** `TestMemberOfQuietSiteIsServed` waited 2.7 s before, and now needs under two round trips. On real processes 0 of 6 orders fail, against 18 of 18.
