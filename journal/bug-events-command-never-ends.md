# `escrowd events` never ended beside a stopped shard

**Found by** a model that tested reads.

**Symptom.** With `--timeout 3s` it still ran after 25 s, without a warning.

**Cause.** Any record of another shard counted as progress.

**Fix.** Only a complete or a full page does.

**Cost.** None.

**Test.** `TestEventsCommandEndsBesideAStoppedShardWhileOthersSell`.
