# Units that were released at a member were not placed

**Found by** a model that tested placement, on real processes.

**Symptom.** A pool of 60 was placed in one site. A member of another site sold 20 units, which were refunded. They stayed there after two more placement calls.

**Cause.** A broker keeps each member's last report of its used units. A member replied to a call or a recall only if that number was not 0,
so a full refund left the old report in force, and the broker saw no units to recall. Likewise, no release caused a report, so rounds that
demand had started missed released units: 1,740 of 4,546 stayed in a site of weight 0 in the simulator.

**Fix.** A member with free units always replies. It also reports, at most every 0.5 s, once its used units have fallen by 24 and by a 32nd of an equal share.
A report starts no round by itself.

**Wrong guess.** One large grant and its release did not show the second defect. It takes a series of orders, whose refills carry reports.

**Cost.** Those messages, inside a site. No format changes.

**Tests.** `TestPlacementCallMovesUnitsReleasedAtMember`, `TestDemandMovesUnitsReleasedAtMember`.
