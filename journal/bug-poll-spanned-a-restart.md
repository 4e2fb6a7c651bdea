# A poll could end on answers from before another voter's loss

**Found by** Spin, and at first recorded as an assumption.

**How it showed.** Voter B answers C's poll, and then acknowledges an entry. The leader A commits it, loses its disk, and only then answers. No answer has the entry.

**Cause.** The rule "every voter answers" assumed that the losses precede all answers.

**Fix.** If a voter's latest run was not known when the round began, the voters are polled again. `membership.pml` now passes without the assumption, and fails under `bug_round_spans_a_restart`.
`bug_campaign_in_older_membership` needed such a round for its counterexample, and has none in seven sets of bounds now. The variant is gone, and the rule stays.

**Cost.** One more round trip inside the site when several voters reboot. The witnesses' responses are kept.

**Test.** `TestResponsesFromBeforeAnotherVotersRestartEndNoRound` fails under `round_spans_a_restart`.

## Former voters after a witness was wiped

The model's other loss let a witness that had lost its record count. The code counts none without a record, and former voters on empty disks are no quorum, so that
variant describes a *restored* witness, and is named so now. One gap remains: during a cut, only local witnesses save a replacement, and a poll requires only remote ones.
Limiting a cut to one replacement would close it, but a new leader cannot know what the remote witnesses have saved, so it would replace no dead voter during a cut.
The gap needs two restored volumes, which [lose the sales of a cut](bug-undetectable-losses.md) without any replacement. Former voters now [wait for their replacements](bug-former-voters-after-a-cut.md).
