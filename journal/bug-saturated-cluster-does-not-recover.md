# A saturated cluster did not recover at a load that it could carry

**Found by** a model that measured 1,000 nodes with hashed ids and 12 brokers: two thirds of the requests got no response.

**Cause.** Slowness created work. Members repeated demands and lease requests whose first copy was still in the broker's queue, and asked the origin whether
the pool exists after 20 ms without units.

**Fix**, taken from commit `57ca07e`:

1. Envelopes echo the peer's clock, and no copy is sent until an echo has passed the last one. A silent peer is probed within the budget.
2. A member queries the origin only if its broker does not know the pool, or is suspected.
3. A leader that responds late gets longer timeouts, as only a whole site did before.

Grants per second in the simulator with that commit's CPU model (`internal/testing/sim/cpu.go` there), one seed: two sites of 80 nodes on four hosts of 0.6 cores,
5 brokers, 1,500 pools, hashed ids. The load was 7,200 a second for 8 s, and then 2,400.

| Build | In the overload, mean | 16 to 24 s after it |
| --- | --- | --- |
| Before | 2,040 | 620 to 2,630, mean 1,400 |
| After | 3,040 | 1,600 to 3,360, mean 2,550 |

In the first 8 s after the overload, neither the existence query's change nor the other two kept up with the load, nor did all three. The run on 1,000 real nodes was not repeated,
and hashed ids still saturate a cluster sooner than the recommended ones.

**Cost.** A message that is lost inside a site is repeated only after a probe, which starts after 250 ms, instead of after 100 ms. Connections lose messages only when they break.

**Tests.** `TestDueTime` and `TestMemberOfSlowBrokerDoesNotQueryOrigin` check the first two rules. The saturated run takes over a minute, and is no test.
