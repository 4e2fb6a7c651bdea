# A recovery never finished once its source had failed

**Found by** a model that tested the operator's commands on real processes. An off-site copy had a flipped bit beyond its first chunk, or its holder lost the disk while the command was interrupted.

**Symptom.** Every repeat, also with `--accept-loss` and `--from`, ended with "the shard has copied length=2096115, but the source has length=545638". The shard stayed stopped, and blocked the settlement.

**Cause.** A new incarnation cannot truncate the records that it has copied, and cannot finish inside a batch. Only an undocumented `--force` retired it. Its successor then inherited the unfinished log whole, with a part of a batch.

**Fix.** The command checks that the source continues the copy. If not, it asks for consent, since the first source may return. With consent it retires that incarnation, which has decided nothing.
A retired replica reports whether its log ends without a digest. The command then reads it once to find the last digest, and inherits up to there.

**Not chosen.** Ending each chunk at a batch. A batch can exceed a chunk, and earlier formats have no digests.

**Cost.** A second recovery, so `cluster.toml` is copied again. One appended field in the description of a retired log. An unfinished log that has no digest at all, or whose node runs the previous release, is still inherited whole.

**Tests.** `TestRecoveryInheritsTheWholeBatchesOfASourceThatFailed` and `TestRecoveryNeedsConsentToGiveUpASourceThatItHasBegun`.

A second model reviewed the fix on real processes: after the holder lost its disk during the inheritance, `--accept-loss` and a repeat finished, and the settlement restored all 60,000 grants.
