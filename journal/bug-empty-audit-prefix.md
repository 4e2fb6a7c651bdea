# The released `pool audit-all` got `400`

**Found by** a model that ran the released commands against new nodes.

**Cause.** [An earlier fix](bug-http-edge-cases.md) refused every empty query value, and the released Go client always sends `prefix=`.

**Fix.** An empty `prefix` is accepted: it has one meaning, and an audit changes nothing. An empty `cursor` stays `400`, since a loop that passes on the last page's missing cursor would never end.

**Other breaks.** The released client library, proxy and commands then made the same calls against released and new nodes: successes, replays and refusals, directly and through the released proxy.
The two transcripts of 616 lines differed only in the empty `cursor`, and in the `detail` of two other `400`s. They had no faults, and did not repeat a write after its `404` had become untrue.

**Test.** `TestAuditPageParameters`.
