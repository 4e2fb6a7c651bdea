# The simulator's totals do not balance just after some settlements

**Found by** a model that ran `TestSiteThatWasCutOffIsRecoveredAndSettled` on other seeds. The test's own seed passes.

**Symptom.** In about 20 of seeds 0 to 99, the check of each commit reports totals such as `Limit:90 Allocated:79 Held:6 Free:11 InFlight:6`, where 73 units are allocated. `121a5fa5` fails in 21.

**What is known.** In a scratch build without that one check, all 100 seeds ended right for a buyer: 3 s later, 18 units were refused, 17 were granted, and one more was refused.
So no unit stays duplicated. The imbalance appears as the simulator resumes its checks after the settlement, which suggests its own bookkeeping.

**Not known.** Whether that guess is right, or units are briefly counted twice. No check was changed.
