# Requests that could buy nothing drew all rights from a quiet site

**Symptom.** One site got 500 requests a second that were rejected with `423`, or carts that another pool refused. The pool's rights moved there, against its
`site_weights`. A cut at the opening would have found the seats in the wrong site.

**Cause.** Every attempt counted as demand. That was deliberate for early requests, although [no gain was measured](opening-and-closing.md).

**Fix.** Attempts and demand are separate rates. Attempts still widen a pool's routing and rank it on the dashboard. Only demand causes a prefetch.
A request for a closed pool is none. A cart counts when it is decided, since only then is its short pool known. The price is that a burst of carts at a shard
without units starts its prefetch one fetch later.

**Test.** `TestRejectedRequestsDrawNoRightsFromAQuietSite` sends 2 s of such requests. The quiet site starts with 1,800 units, and has none left if all attempts count.
It now keeps all of them in three of the four cases, and 1,735 in the other: a waiting cart still gathers its own units until it is refused.
