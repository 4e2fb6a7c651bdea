# The runbook tests failed in about one CI run in nine

**Found by** a model that read the log of a failed CI run on an unchanged release.

**Symptom.** One runbook test, a different one each time, could not reach its proxy.

**Cause.** Each fixture draws a loopback network `127.N.`, and replaces the prefix `127.0.` of the documents' addresses with it.
With N = 127, the proxy's address `127.127.0.1` contains that prefix again, so a script that already had the address got
`127.127.127.1`. That was one fixture in 150.

**Fix.** N starts at 128. It costs nothing.

**Test.** `TestAddressesAreReplacedOnce` in `tests/runbooktest` checks every network. It fails with the former range.
