# Two operator commands did something other than they said

**Found by** a model that tested the operator's tools.

- The documented `list_nodes us` matched a prefix, so it also listed the site `us-west`, and the remedy for a halted site stopped a healthy one.
  It now matches `us-NUMBER`. A site column in `config check` was rejected, since scripts count its columns.
- With `replicas = 1`, `node drain` exited with 0 and said that the replicas are copied. Nothing moves in that mode, so an operator could have switched
  off the only copy. It now refuses a node that has a shard.

Neither costs anything. **Tests:** `TestListOfASiteOmitsSitesThatExtendItsName` and `TestOnlyCopyOfAShardCannotBeDrained`.
