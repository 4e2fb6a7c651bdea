# Modelling recovery with membership changes

## Problem

The model of `0bc6e99` had three fixed voters. Its membership rules were only listed, and that is where former members formed a
second group and emptied intact replicas. The rules of [recovery-evidence.md](recovery-evidence.md) needed a model with joint
memberships, watermarks, run ids and witnesses that CI can still search exhaustively. It was written alongside the code.

## What it found

A, B and C are the founders, and D replaces A. Spin found these, after a model-labelled review by reasoning had missed them:

| Sequence | Fix | Variant |
| --- | --- | --- |
| B commits the end of the joint membership. A does not know, and campaigns. D votes, is wiped, and polls only B and C. A's delayed request then reaches C, so A and B can both lead that term. One wipe suffices | The poll request carries the newest membership, which the responder syncs | `bug_poll_omits_membership` |
| A replica has heard that the joint membership is committed, and holds its entry, but campaigns among the founders, two of which have been wiped | Campaign only after applying the newest membership. Applying it had been seen as a matter of progress only | `bug_campaign_in_older_membership` |
| C acknowledges the last change and is wiped. B and D respond to its poll. The leader A commits that change, is wiped as a former member, and only then responds | None. The assumption "one current voter at a time" was too weak: the voters at the time of the first loss count until it is repaired | `reach_loss_after_overlapping_wipes` |

Reasoning found these, and Spin confirmed them:

| Sequence | Fix | Variant |
| --- | --- | --- |
| B returns to a stale watermark and claims proof. With a paused C, it confirms the wiped A, so no witness is asked | A later run id voids a responder's proof too | `bug_superseded_run_confirms` |
| A learner moves, and polls two voters but not the leader, which promotes it with its old run id | Every message carries the whole run table | `bug_envelope_omits_run_table` |
| "All but one" witnesses is none of one. On four nodes, a former voter, a wiped one and a paused one elect a leader | A poll needs a strict majority. The leader's write still needs only all but one, so a dead spare does not prolong a joint membership | `bug_sole_witness_not_required` |
| Two nodes return to stale watermarks, and confirm each other | None. Waiting for witnesses would also stall two crashed processes | `reach_loss_after_two_stale_watermarks` |
| Two majorities of three witnesses share one node, and it is wiped | None. Periodic reports make it rare | `reach_loss_after_witness_wipe` |

With every periodic report lost and no remote witnesses, sites of 4 and 5 nodes tolerate the loss of all witness records, because the poll reaches the
new voter's own replica. A site of 7 nodes tolerates one lost record, and sites of 6 and 8 none.

## Wrong guesses

- **That a second round must ask the witnesses again.** An early model had a counterexample. It has none since replicas keep their
  newest membership and campaign only in it. The code keeps the rule, since one nonce per round is simpler.
- **That the target must include the newest membership's entry.** The model now omits that, and every bound verifies.
- **That a watermark needs the last position**, as a lower bound of the target. That saved only entries which no surviving
  watermark knew to be committed. It was removed, and `restore` verifies without it.
- **That the rules about demoted members only save elections.** The first models left them out as a safe approximation.
  Each of the three produced a counterexample.
- **That a counterexample proves a rule necessary.** The first one for `bug_envelope_omits_run_table` existed only because the
  model's vote requests carried no run id. A model that omits knowledge is safe for the correct variant, and unfair to broken ones.
  About a dozen traces were read; the others were not.

## Making the search finish

| Version, with one replacement | States |
| --- | --- |
| First version: 1 term, 2 faults | 662,497 |
| Crashes and reboots in bounds of their own, acknowledgements cleared once unused, and no effect from an incomplete round; together | 116,641 |
| No fault counter, no variables for witness records, and a newest membership per replica; together | 129,442, for any number of faults |
| 2 terms, any replica wiped or rolled back | Stopped at 9.2 million |
| 2 terms, wipes of one replica per search | 0.7 to 2.2 million each |

A fault counter duplicates every recovered state, so removing it gave a stronger claim for about the same size. Checking in every
state who could be elected gives one more term without storing it. Two replacements with one term suffice for the founders to
be a quorum of former members. A third needs a second term and six replicas, and was not attempted.

Three larger searches verified once, and are too slow or redundant for `make model`. Times are from a busy machine.

| Macros for `membership.pml` | States | Time |
| --- | --- | --- |
| `HAS_DELAYED_RESPONSES` (rollbacks too) | 5,847,867 | 63 s |
| `MAX_TERM=2 FAULTY_NODES=9 HAS_ONLY_WIPES` | 4,537,580 | 71 s |
| `MAX_TERM=2 FAULTY_NODES=8 HAS_ONLY_WIPES HAS_DELAYED_RESPONSES` | 41,225,170 | 500 s |
