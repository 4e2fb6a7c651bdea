# A proxy sent local sales through a remote site for good

**Found by** a model that tested the clients.

**Symptom.** A proxy had connected while its local endpoint restarted, and its callers made their own `@fra:` ids. Each grant then took 84 ms, and got `503` during a cut.

**Cause.** Only a new id updated which site counted as local, for the client's routes and for the proxy's limits.

**Fix.** Calls homed in the first listed site enter there, once a stream to it has opened. The proxy checks the site again before it refuses a call at a remote site's limit. The case now takes 2 to 3 ms, also during the cut.

**Tests.** `TestSalesOfTheFirstSiteGoStraightThereWithoutANewID`, `TestFirstSiteRegainsItsLimitWithoutANewID`.

**Cost.** The proxy makes an id for each such refusal.
