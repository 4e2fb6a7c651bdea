# Recovering from lost commits

## Problem

Two dead machines, a destroyed site, damaged WALs and a false vouch each had a remedy that could oversell, or none. [Successor pools](lost-site.md) left the cluster degraded for good.
All four are one case: a shard may have lost commits. [The specification](../spec/settlement.md) has the rules.

## Choices

| Choice | Alternative | Reason |
| --- | --- | --- |
| A new incarnation that owns nothing | Resume the survivor | Its free units may have been sold. Without rights, a stale or empty source and a running predecessor are all harmless |
| Recoveries have their own sequence | Map versions | A recovery changes no route, and must work while an addition waits for the lost shard |
| The record log is copied through Raft | Replay its calls, or install files on each voter | Offsets stay valid for feed cursors, and an interrupted copy needs no new recovery rule |
| The command drives each step and keeps no state | A coordinator shard | That could be the lost one. Each shard's phase says how to continue |
| A fence starts a new term | Remove the peer from each volatile structure | A new term already does so, with the takeover wait |
| A shard is frozen and settled as a whole | Pool by pool | A cart spans pools, and an absent id has none. One deficit now delays all pools |
| An overdue hold gets its TTL again if its confirm or extension is unanswered, and otherwise expires | Restart all, or none | See [overdue holds](#overdue-holds) |
| An added number in new ids | Wait for the settlement | No earlier incarnation can have decided such an id |

A vouch no longer counts an empty disk, since a recovery now covers that case without a risk. It remains for disks that have lost nothing.

## What the simulator found

- The origin's count kept a retired shard's decreases, which the new incarnation announced again. That made a false `sold_out`.
- A log can end between two items of a cart's release. The first item was then returned twice.
- A release without a response, imported in the file's order, could take the units of an acknowledged one.
- An unanswered release was imported after one that had reported 0 units, so no response ever reported the units.
- A halted replica kept its node from creating a new incarnation of another shard.

## Duration

One run each, with 40 dev nodes in five sites on eight shared cores, 80 ms round trips and 130,000 pools. One site was recovered.

| Outcomes in that site | Source | `recover` | `settle` |
| --- | --- | --- | --- |
| 130,000 | None; all were imported | 6.5 s | 14.3 s |
| 130,000 | Its own disks, with `--force` | 3.4 s | 12.5 s |
| 1,130,000 | The same | 4.6 s | 10.5 s |
| 5,130,000 | The same | 17.4 s | 10.4 s |

`docs/performance.md` has later figures for a site of 40 nodes. A first attempt with 120 nodes on 32 cores did not finish its setup in 100 s, six times. On 80 nodes and four cores,
creating the pools then took 350 s and the two commands 24 s, so the benchmark now destroys one cluster's site repeatedly.

Its second loss showed that a recovered site got no reserve: without a placement, the surplus stayed at the origin until a buyer asked, so a cut stopped the site's sales. It is now shared like a raise,
which moves rights of every pool. With 40,000 pools in three sites of three nodes, on eight cores of a busy machine, `settle` took 6.1, 6.3 and 5.6 s, against 5.1, 5.3 and 4.8 s in alternating runs.

## Left out

An open or close has no place in the file, because its stamp is unknown to the shop. An imported call's event gets a new id, so a consumer that had read the lost one sees both.

## Raises whose claim is lost

At first, the home's claim of a raise without a response was imported only to cover a deficit. A cancel of that id could then succeed although the origin had minted, which the
history check reported as a one-unit oversell in about 1 of 400 `loss` seeds. Reading the code showed three more cases of the kind:

- The file lacks the raise, as under `--assume-sold`.
- The raise had claim number 1, after a rejection, and only its home was lost. It was imported with number 0, so a retry **minted twice**, even if it had been acknowledged.
- The mint step was delayed until after the import.

Asking the origin about each raise of the file would have missed the first and the last. So each origin lists its mints by a scan of its record log, and refuses the claims of retired homes.
A chain through the raises of each pool would avoid the scan, but needs a format change. Origins none of whose limits has changed are not scanned.

## Overdue holds

At first every overdue hold expired at the import. An outage outlasts a checkout's TTL, so every buyer who was paying lost the seats.

| Rule | Effect |
| --- | --- |
| Restart every hold, and expire some to cover deficits | Abandoned holds, which are most, stay off sale for another TTL. Holds that the shop has seen expire return |
| Apply the unanswered confirm | The shop may have refunded that buyer, and the units would stay sold |
| Restart those with an unanswered confirm or extension (chosen) | These are the only holds that the outage has harmed. A shop that has given up does nothing, and they expire |

A restart that only avoids a deficit is not enough. The hold may have expired and been resold, and would return on units that were freed later. No counter would be wrong, but the shop's
history would show both orders at once. The file has no times, so the rule assumes that all lost grants preceded all lost releases. In a sudden loss, the abandoned holds of the
first seconds cover those grants, and all later holds can restart.

Five of about 300 `loss` seeds failed on the first version, which was wrongly blamed on that. They had applied an unanswered release to the overdue hold, whose replay then
reported units that had been resold. Such a release is now left to its repeat.

## Review

This review is model-labelled. A model that wrote none of the code followed the runbook on real processes, with its own recorder and checker. The load had carts, holds, extensions,
partial releases, adjustments, resales and remotely durable writes. It destroyed two machines, a site, a cut-off site and a whole cluster, also with data of formats 1, 3 and 5, and again before,
during and just after a settlement. Each command was killed 20 to 50 times in a run. The checker repeated every call, refunded every order, and sold each pool's last unit.

| Finding | Fix |
| --- | --- |
| A restore with a backup's configuration reused a later recovery's number. The settlement skipped the ids that name it, and **oversold** | It is refused until a forced recovery has taken a new number |
| After a second loss, `KNOWN UNTIL` omitted the first loss's unsettled writes | An activation record |
| A `response` of `null`, or a batch result, counted as a success. A refused deletion then deleted its pool | Such a file is refused, as is a deletion that an intact origin lacks |
| The empty file of a failed export freed every lost order | It is refused |
| The replay of an imported extension or cart confirm ignored an earlier release | The recorded response is kept |
| Each repeat of `recover --force` added a recovery | A pending one is continued |

A file that lacks whole orders cannot be detected.

## A second review

Also model-labelled. It added four disasters to the promise check, whose oracles were written for ordinary faults, and exempted only what `docs/guarantees.md` listed. Three failed in their first run.

| Finding | Fix |
| --- | --- |
| A lost `grant_not_found` reopened its id. A retried grant then took units that the shop had already released, and the release's repeat had another result | The settlement imports that refusal, and a grant's `cancelled` |
| A replay before the settlement had `Escrowd-Grant-State: none`, which means that nothing was granted | It is `unknown`. Without the header, the Go client would report a released grant as live |
| A former machine gave a final `400` for an id of the new incarnation, which may have been granted | `503`. A mistyped incarnation is now retried until its timeout, because no node can tell the two apart |
| Before the settlement, a pool whose creation was lost had a complete status with a limit of 0 | It is incomplete |
| The scan for lost claims skipped the mints of formats 1 to 5. If a site was lost before its first copy, a cancel could take the id of a raise that the file lacked | Such a mint is imported without its parameters |

The failpoint `remote_replay_not_deferred` fails `site-lost-after-cut`: the file omits remotely durable grants, which the copies then lack.
The check also showed a finished open that a new incarnation lacked until the settlement. That was [fixed later](bug-recovered-site-lacked-open.md).

## Former machines displaced their successors

In one loaded run of `TestTwoDeadMachines`, two recovered shards had no leader for two minutes after both former machines had returned. Both processes use one node id, and a peer
kept the connection of whichever dialled last. Nothing was sold or lost.

| Option | Fault |
| --- | --- |
| Refuse a node whose own address differs from the configured one | It misses a former machine with the new file, and a DNS name that has moved. It refuses a healthy node while a new address is being copied |
| Keep the first connection while it works | The former machine can be first |
| Dial the configured address before accepting | Each restart waits for a second handshake, and a one-way link stops working |
| Accept, then dial the configured address and compare random process ids (chosen) | One more handshake per peer and process. A former process can have the connection until that ends |

A plain refusal would have been unsafe: a cut-off site learns of its retirement from its first contact, and `settle` is refused while a node hears from it. So a former process
still exchanges the list of recoveries, and nothing else.
