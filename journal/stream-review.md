# Reviewing and testing the stream protocol

The new core passed 100 simulator seeds of four variants before it had any test of its own. A model that had not written it then reviewed it against [its specification](../spec/streams.md), so the review is model-labelled.
It found no false `sold_out` and no oversell, and three other faults.

| Fault | Found by | Fix |
| --- | --- | --- |
| Units stayed in flight until the next request. A leader reports a packet as delivered before its credit commits. The sender's session then went idle, and never noticed that leader's failover | Reading, then a directed test that failed in 3 of 3 seeds | Heartbeats continue while a link awaits a receipt or details |
| The queue of an unreachable peer kept every removed link: 1,000 entries after 1,000 withdrawn queries | Reading, then a directed test | A removal compacts the queue once it is twice as long as the list of links |
| A peer's total near 2^63 panicked the node | A property test of extreme records | The shard halts with an error |

Reporting a packet as delivered only after its commit was the other option for the first fault. It would delay every rewind, and still leave the sender unconfirmed if the receipt alone is lost. It was not built.

## Why the seeds missed the first

Every seed has steady load, and any later packet reveals the new term. `TestLinksSettleWithoutFurtherRequests` gives each fault a single call, and checks the rows before the next call.
Without the fix it fails in 18 of 96 seeds. With it, 1,000 seeds passed.

## Random faults are not enough

The random test of four endpoints detects 7 of the 12 failpoints of `floor` and `stream` in its default 100 cases. It misses those that need a fault within one short window, such as a leader's first 100 ms.
Of 21 further mutations of `stream`, 10 survived that test and the first directed ones. Tests of single rules, and a property test of the channel alone, now detect 9 of those. The tenth changes no behaviour.
The random tests passed 20,000 cases each.

## A wrong guess

A lost heartbeat makes the receiver reject the next one too, which seemed likely to end a lease at a round trip of 250 ms. The lease survived at all ten phases that were tried, so an empty packet still counts as a base.
