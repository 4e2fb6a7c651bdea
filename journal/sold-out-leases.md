# Sold-out proofs: leases at every level

The per-shard floors, barriers and market of this entry were later replaced: see [count-reports.md](count-reports.md) and
[instant-leases.md](instant-leases.md).

## Problem

Most attempts in an on-sale arrive after the show has gone, and each refusal must be true. Asking 200
shards takes an inter-site round trip and 400 messages. So a shard needs a standing proof, and a
release needs a way to withdraw it.

## Options

The starting design kept floors durably at the broker: it logged each shard's report and each consent
to lower it, and only the upper two levels were leases. It needed versioned reports, logged consents,
pending releases in the shard's log, ReadIndex for leases and consents, a waiting period for a new
broker, and a rule that stand-ins never lease. It was not built.

The design in `spec/sold-out.md` makes the bottom level a lease too.

| | Durable floors | Leases at every level |
| --- | --- | --- |
| Mechanisms | reports, consents, two kinds of lease | one grantor and one holder, used three times |
| Durable state | reports, consents, pending releases | one flag per shard and pool |
| Broker without a quorum | delays its site's releases until it is back; no proofs | a stand-in proves; releases wait at most one lease |
| Another shard without a quorum | its last floor still counts | its floor lapses, and refusals become `rights_unreachable` |
| After demand ends | floors stay, and releases need consent | floors lapse, and releases are local again |
| Steady cost of a sold-out pool in demand | renewals at two levels | renewals at three levels, four times a second |

The fourth row is the one loss. It needs two failed machines in one replica group.

## What the review for the model found

Writing the Spin model raised six points against the first text of the specification. The most
important: the event loop must read its clock *after* taking events from the queue. Otherwise a pause
between the two lets a refusal use a lease that arrived after the reading. See
`journal/model-checking.md`.

How releases avoid withdrawing the proof is in `journal/releases-into-sold-out-pools.md`.
