# A broker lost sight of a member's free units

**Found by** a model that ran a new placement test on 60 seeds.

**Symptom.** After one large grant and its release, a site with a share of 200 units kept over 1,000 for as long as the pool was idle. The site with the buyers lacked them.

**Cause.** A member's demand doubles as its report. The broker derives the used units from its own total of received units, so it counts those still in flight from the member as used.
The member remembered the true figure as reported, and so saw no need for a correction.

**Wrong guess.** The first suspect was a donor's restore that followed the rounds.

**Fix.** The member remembers the most that the broker can have derived, which also includes the units that claims retain. The existing rule for released units then sends the correction.

**Cost.** One more report after a demand that overstates by 24 units and a 32nd of an equal share.

**Test.** `TestParentRegainsThePlacementOfItsChildAfterALargeRequest` failed on seed 0, and many others, without the fix.

**Review.** A second model read the fix, and saw its test fail without it.

A third model granted and released 5,000 of 6,000 units in each of 30 placed pools with parents, on real processes. Each returned to its shares, and sold 5,000 at its placed site during a cut.
