# A refund after `--assume-sold` oversold

A model that tested the recovery commands on real processes found it. The documents had listed only a lost release that is sent again.

## Symptom

An inherited order of 4 had released 2 in the lost commits, and those were resold. Its first cancel after the settlement returned 4, and 6 of 4 units were sold.

## Cause

The operator's grant held only the surplus. Lost orders can also have the units of any inherited grant.

## Fix

The units that such a grant returns go to new grants of the operator, in the same batch and at the same shard. Adding them to the surplus's grant would have needed a transfer between shards.

Cost: those refunds stay off sale until the operator releases them, and each later grant's record at the shard has a few more bytes. A leader of the previous release ignores the rule.

**Still open:** a lost grant or raise that is sent again is decided anew. No shard can tell it from a new one, and refusing every unknown id of the site would stop its sales for good.
Granting the units of such raises to the operator would prevent their oversell, but would keep every later raise with an id of the application off sale.

## Test

`TestAssumedSaleKeepsTheReturnsOfEarlierGrantsOffSale`; for the open part, `TestKnownBugGrantThatIsResentAfterAnAssumedSaleIsDecidedAgain`.
