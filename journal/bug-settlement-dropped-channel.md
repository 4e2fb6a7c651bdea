# A settlement dropped a token's channel

A model that tested the recovery commands on real processes found it.

## Symptom

A shop with a channel's token got `403` for its restored orders, and a file with an inherited one was refused.

## Cause

The node adds the channel, so neither the saved request nor the grant's response has it.

## Fix

A line without a channel matches any inherited one. A lost grant takes it from another response, or else from the tokens file: the only possible channel gets access, and several are ambiguous.

Setting that channel outright would have given the repeats of an unrestricted seller `422`, and put its orders into the partner's feed. Cost: the partner can use such an order of an unrestricted seller if it knows the id, and its own lacks the channel in exports and events.

## Test

`TestImportedGrantAdmitsOnlyTheTokenThatMayHaveSentIt`.
