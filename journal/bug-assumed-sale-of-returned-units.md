# A refund after `--assume-sold` oversold

A model that tested the recovery commands on real processes found it. The documents had listed only a lost release that is sent again.

## Symptom

An inherited order of 4 had released 2 in the lost commits, and those were resold. Its first cancel after the settlement returned 4, and 6 of 4 units were sold.

## Cause

The operator's grant held only the surplus. Lost orders can also have the units of any inherited grant.

## Fix

The units that such a grant returns go to new grants of the operator, in the same batch and at the same shard. Adding them to the surplus's grant would have needed a transfer between shards.

Cost: those refunds stay off sale until the operator releases them, and each later grant's record at the shard has a few more bytes.

## A raise that was sent again

The same held for a lost raise: its repeat minted the units again, and buyers held 40 of 30 on real processes. Its units now go to the operator too.
Doing that for every raise was first rejected, because it would keep all later ones off sale. But a raise is certainly new if its pool is, or if a home that has lost nothing first saw its id after the recovery, or if the id names the new incarnation.

Cost: a new raise of an older pool stays off sale until the operator releases it, if the application has made its id, and both its home and the origin were recovered.

## A rollback

A leader of the previous release ignores these rules, and sold the refunds again. Only the finalization excludes that code, so `--assume-sold` now raises the cluster version first, and says so.
Asking for a separate `finalize-upgrade` was rejected, because every restore of that release's backups starts at version 8, and its documented steps would have failed.

Cost: no rollback afterwards. While the upgrade is pending, the command is refused until every node that responds runs this release. A node's report has one more field.

**Review.** A model ran the command on real processes in the middle of an upgrade. The first version also waited for nodes that were down, so a dead spare kept a recovered site frozen until it was replaced.
That protected nothing: a node that returns with the previous release is rejected by its peers, and is not ready until it is upgraded. The notice was printed only after the last step, so an interrupted run had finalized in silence.
Both are fixed. The refusal for a running node of the previous release stays, since the raise would disconnect it. Upgrading such nodes beside frozen shards, and then settling, worked.

A second model settled on real processes beside a node of the previous release that was dead or paused, at the recovered site, or paused at the other. On its return it responded only with `503`, every shard served, and no refund was resold.
It rejoined once upgraded. A kill of the command after the raise, and then of every node, left a settlement that a repeat finished. No kill hit the instant at which only some nodes had the version.

## Still open

- A lost grant that is sent again is decided anew, and so is the creation of a pool that no shard knows, which a model that tested the operator's tools showed to oversell.
  The shards have the same records whether or not the lost commits had that call. The only response that is right in both cases is none, which would refuse the application's new ids and pools for good.
  Granting every later pool of a recovered origin to the operator, as for raises, has the same fault: a creation has no id that could name the incarnation, so a healthy cluster would wait for a person at each new pool.
  The repeated grant cannot oversell, because the operator holds the units of the first.

## Test

`TestAssumedSaleKeepsTheReturnsOfEarlierGrantsOffSale`, those of `assumed_raise_test.go`, the model `assumed`, `TestAssumedSaleFinalizesTheUpgrade`, and `TestPreviousReleaseDoesNotStartAfterAnAssumedSale`, which runs that release. For the open part, the known bugs of `assumed_sale_test.go`.

A second model reviewed the rule for raises on real processes, also for a child and its parent, and across a rollback. It found no oversell, but [a refused file](bug-settlement-withholds-sold-units.md).
