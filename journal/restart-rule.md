# The restart rule, as built

The watermark, witnesses and joint swaps have since replaced the stall and the demotion: see [recovery-evidence.md](recovery-evidence.md).

## Problem

Raft assumes that disks never go back. With the library as it is, a wiped follower either panics or helps
to elect a leader that lacks a committed entry. [spec/recovery.md](../spec/recovery.md) has the rule and
its model for three fixed voters. This entry covers what building it added.

## Why the stall stays

A node restarts while another voter is silent, and the third voter is a leader that vouches for it. It is
tempting to accept that answer alone. But the silent voter may have been elected with the restarted
node's forgotten vote, and committed with its forgotten acknowledgement, and the third would know of
neither. A leader lease would exclude that, at the price of making "no oversell" depend on clocks.

So the stall is kept, and made rare instead. A voter that is silent for 5 s becomes a learner, and a
restart does not wait for learners. The stall then needs a second failure within 5 s of the first.

| Demotion timeout | Against it |
| --- | --- |
| 1 s | An ordinary process restart would demote. Until the node is promoted again, the shard needs both other voters. |
| 5 s (chosen) | |
| Over 60 s | For the whole of a 60 s pause, a restart of either other node would stop the shard. |

A replacement is added after 15 s, because it copies the whole store. The silent founding node stays a
learner meanwhile, so after a 60 s pause it fetches only what it missed and takes its place back.
These values are reasoned, not measured.

## Whom to poll

The first statement was "every voter of every configuration in any log". Taken literally, a dead node
that was replaced would block every later restart. A superseded membership can be skipped if its entries
are covered otherwise, which takes three more rules:

- The target is at least the position of the newest committed membership change.
- No batch is proposed while a change is pending, so nothing after it commits under the old quorum.
- Only voters' logs set the target. A learner can hold a suffix that the leader lost in a crash, and
  since it cannot campaign, the voters would wait for that suffix forever.

These rules are outside the Spin model. The seeded fault test is their only check.

## A demoted leader

A demotion can commit while only the old leader knows it. The other voter may then elect the demoted one.
That leader commits nothing, since the old leader ignores it, but its heartbeats keep its one follower from
campaigning. Safety holds, and the shard stalls with every node up.

The first fix made a leader poll any peer whose poll carried a newer membership version, and step down on the
answer. It had two holes:

| Hole | Found by |
| --- | --- |
| The replica learns of its demotion as a candidate, and wins anyway. No version is then newer than its own. | The simulator, seed 168 |
| The old leader has heard of the demotion but not applied it. Envelopes carry the applied version. | Reading the code for the first, then a scenario test |

Ending the campaign closes only the first. So the leader no longer waits for a sign: a committed demotion is
in the log of every later leader, and one that finds its own pending polls the voters on every tick. Both
changes only make a replica give up a role, so rules 1 to 7 and their model are unchanged.

## Committing before the leader's fsync

The library lets two followers commit an entry that the leader has not synced. Spin showed that one poll
then misses it: a follower acknowledges, is wiped, and polls the other follower early and the leader after
a crash. Two fixes were built.

| | Two poll rounds, answers sent after the fsync (commit 4467678) | Commit waits for the leader's fsync (chosen) |
| --- | --- | --- |
| Spin | Verified in a copy of the model (2.8, 4.8 and 6.1 million states); one round fails | Verified in `spec/` |
| A slow fsync at the leader | Hidden by the followers | In the buyer's wait |
| A hung disk at the leader | Harmless until its buffers fill | The leader must yield, which takes about 0.5 s |

Two rounds fail if a leader answers from memory ([model-checking.md](model-checking.md)). They pass when
it first syncs what it reports. The second fix was chosen because its argument is one sentence. The first
is worth measuring on separate machines, where fsync delays are independent.

## Bugs found

| Bug | Found by |
| --- | --- |
| The decoder's limit on array lengths also applied to byte strings, so a batch over 4 KiB was dropped by followers and unreadable in the WAL | The fault test's first run |
| A demotion to two voters could commit on the leader and the demoted node. After a wipe of the leader, the shard stalled for good (2 of 3,000 seeds) or diverged (1 of 3,000). The proposer already ignored the departing voter's acknowledgements; the wrong guess was that a later leader need not. | The fault test |
| A follower that had lost entries rejected each append, and the leader resent at once. With duplicated packets the traffic grew exponentially until the next heartbeat. | The full simulator |
| In the test harness: disk work submitted in the instant before a crash ran in the next process (1 of 2,000 seeds) | The fault test |
| An entry committed before the leader's fsync could be lost | Spin |

To check the tests, twelve rules were disabled one at a time. Ten mutants failed, but the 24 default seeds
alone caught only six. The two that passed had no poll nonce and an unspent vote: each needs a delayed message
to meet a wiped disk. Both now have a scenario test.
