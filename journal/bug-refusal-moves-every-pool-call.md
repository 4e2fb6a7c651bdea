# One caller's `503` sent every pool call to a silent site

**Found by** a model that tested the proxy on running nodes. An [earlier fix](bug-pool-calls-try-three-nodes.md) had made it worse.

**Symptom.** With `--url fra-0,iad-0` and `iad` silent, two calls a second that every node must refuse raised the p90 of other pools' reads from 4 ms to 4.6 s. Some got `503`.

**Cause.** All HTTP calls of a client shared one target, and any `503` moved it. It left a healthy node in milliseconds and a silent one in 0.75 s or more, so it was mostly at the silent site.

**Fix.** A call that gets `503` continues at a second target, the fallback. The other calls follow only once that node has decided it. The fallback is shared too:
a relayed call tries only two nodes, so with a private one it would never get past two isolated nodes. The same case now has a p90 of 9 ms, and no failure.

**Cost.** While the first node refuses everything, each call in progress visits it once.

**Tests.** `TestCallThatEveryNodeRefusesMovesNoOtherCall` and `TestRelayedCallsMoveToTheNodeThatDecides` in `client`.
