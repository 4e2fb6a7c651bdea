# A site could not release resold units during a cut

**Found by** a model that listed the documented limits, and showed this one on real processes.

**Cause.** A release that is resold in another site leaves its count at home. The buyer's site then has a grant without a count. Others prove `sold_out`
by counting an unreachable site as 0, so its count could not go below that, and its release or expiry waited for the origin.

| Option | Why not |
| --- | --- |
| No resales across sites | Every such release would be an invalidation, which delays the pool's refusals by a round trip. Not measured |
| Move the count after the resale | The origin's floor falls before the other rises, so refusals stop meanwhile. If it waits for an idle pool, it never happens in a sold-out show |
| Every bound needs every site | One stopped broker would end `sold_out` for all pools, also those that it never sold |
| **An [overdraft](../spec/sold-out.md#overdrafts)** (chosen) | Only that pool's bounds need that site, and no lease is invalidated |

**Cost.** For the rest of the pool's life, `sold_out` needs that site's broker: while it is unreachable the response is `503 rights_unreachable`. That was
already so if the site counted enough sales of its own. The disk format and the peer protocol now carry the set of sites.

**Tests.** `TestResoldUnitsAreReleasedDuringCut` fails without the overdraft, and finds a false refusal without the required floor. `TestOverdraftWaitsForEarlierLeases`
and `spec/overdraft.pml` check the wait. On real processes 0 of 40 releases were blocked. Two tests had used this bug to block expiries, and now stop the origin instead.

## Still open

A handoff that is in flight at a cut was [fixed separately](bug-read-behind-handoff.md).

A cut in the first 2 to 3 s after a site's first resale of a pool precedes the overdraft. Those releases wait too if the origin is across the cut, but their ids can be read.
`TestKnownBugReleaseWaitsIfACutPrecedesTheOverdraft` shows it.
The same holds for a member whose broker and origin are both unreachable, unless [another broker has count](bug-release-waits-for-origin.md).

An overdraft is never returned. A site whose broker has a positive count is needed for `sold_out` of the last units anyway, and one with a negative count must be. Returning
it would help mainly at a count of 0, and the `503` is no wrong response, so that was not built.
